# Memory over half an hour

`tests/finds/record/levels_off.py` runs three nodes with 1,000 dials, their registers and 20 bills. Readings are dated, some late and some corrected. Four sinks come and go, some from the past
and some from a wave that is yet to come. Every 2 s an edit moves a meter, retunes the price and replaces a signal. The state is 2 to 3 MB. All runs were on 32 overloaded cores.

| Run | MB a node after 3 | 9 | 21 | 30 minutes |
|---|---|---|---|---|
| no edits | 69 to 90 | 83 to 101 | | 86 to 96 |
| 851 edits | 296 to 324 | 503 to 559 | 600 to 648 | 658 to 669 |

Without edits it levels off within ten minutes. With them the rise slows, to about 2 MB a minute at the end.

**That rise is the allocator's.** With glibc's allocator in place of mimalloc, `mallinfo2` showed 12 to 16 MB in use after a minute and 21 to 26 MB after ten, while the bills' ledgers filled.
Its free lists grew to 226 to 267 MB in that time. Each edit and each replay builds engines on one of some 30 threads, and every thread's heap keeps its own peak.
On 2 cores, with fewer threads, nodes had 420 to 490 MB after 20 minutes. A busy node also keeps free pages on purpose (`hoard.rs`), but 20 s of rest gave back only a fifth to a third.

**Tried and left out.** A thread that had been idle for 500 ms handed on its free pages. Nodes then had about 410 MB after six minutes in place of 500, and 260 at rest. That moves the level and is no limit.
