# `apply` from a pipe removed every signal

**Found by** a model tester of the newcomer's path.

**How it showed.** `make-graph | wavefront apply /dev/stdin --drop-state '*'` removed every signal, and ended with success.

**Cause.** The command read the file to check it, and again to send it. The second read of a pipe is empty, and the node took empty text
for a TOML graph without signals.

**Fix.** `apply` sends the text that it checked. A file without an extension, as a pipe is, may be JSON or TOML, and is refused if it is empty.

Three more commands read their file twice, and failed on a pipe with a misleading message: `up --graph` and `up --restore`, whose founder reads it
again, and `explain --archive`. They copy a pipe to a temporary file first. All other commands read each file once. A scenario's own files are
read for each seed, but are named in the scenario.

**Cost.** A piped backup takes its size in the temporary folder until the cluster is ready.

**Tests.** `crates/wavefront/tests/pipes.rs`, and `tests/finds/newcomer/apply_from_a_pipe_removes_everything.py`.
