# A webhook that gives up on nothing

An alarm could reach another system only through a broker or a database, and those connectors are not in the default build.

`connect webhook` is the feed of the other connectors with a POST at its end, so positions, snapshots and the file of messages that were set aside are theirs.

| Question | Choice | Why not the other |
|---|---|---|
| Which client | hyper with rustls, which `bench` already has in the default build | `ureq` blocks, and has its own TLS set-up, so `[tls]` would be written twice. `reqwest` adds crates for redirects and proxies, which must stay off |
| Several messages in a request, or several requests at once | One at a time | A receiver's 400 would not say which message it blames, and an "off" could pass its "on". The cost is one message for each round trip |
| Which answers are final | 400, 413 and 422 | A 401, 403 or 404 is mended at the receiver, and the alarm may still be on by then |
| A receiver that is down at the start | Wait, unlike the other connectors | HTTP has no way to test a URL that is free of effects, and a supervisor's restarts would only add a second loop |
| Renewed tokens and certificates | Each failure drops the client, and the next try reads the files again | Watching the files needs more code, and an old token shows as a failure anyway |
| What the log says | The host, and never the path | Many services keep the secret in the path |

A second connector with the same name is not fenced off, since that needs a token that may write. Both send each message with the same `Idempotency-Key`.
