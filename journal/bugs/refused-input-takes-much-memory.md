# Refused input takes much memory

**Found by** a model tester of input, as a lead.

**How it showed.** One value of 16 MB over HTTP was refused, but took its node from 30 MB to 575 MB. A gRPC message of 2 million empty batches costs hundreds of MB too.

**Cause.** The value was parsed into a tree before its size was checked. A gRPC message is decoded whole, and each batch gets an answer of its own.

**Fix.** Over HTTP, a value whose text cannot fit the limit in any spelling is refused unparsed. Over gRPC, a message's batches and aliases are counted before it is decoded, and over 262,144 end the stream.

**Cost.** One more pass over each message's batches, whose time was not measured. No client of ours sends a message that is over the limit.

**Test.** `tests/finds/input/refused_input_takes_much_memory.py`, also with `--grpc`.
