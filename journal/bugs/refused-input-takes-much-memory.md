# Refused input takes much memory (open for gRPC)

**Found by** a model tester of input, as a lead.

**How it showed.** One value of 16 MB over HTTP was refused, but took its node from 30 MB to 575 MB. A gRPC message of 2 million empty batches costs hundreds of MB too.

**Cause.** The value was parsed into a tree before its size was checked. A gRPC message is decoded whole, and each batch gets an answer of its own.

**Fix.** Over HTTP, a value whose text cannot fit the limit in any spelling is refused unparsed.

**What is left.** The gRPC case was not tried. It needs a decoder that counts batches as it reads them, in place of the generated one. No client of ours sends such a message.

**Test.** `tests/finds/input/refused_input_takes_much_memory.py`. With `--grpc` it is expected to fail.
