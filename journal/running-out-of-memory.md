# Running out of memory

State grows with what is written, and nothing bounded it. A node would be killed, its cells would start on the others, and those would be killed in turn.

Each node now compares what is free with a reserve, four times a second. Counting the state's bytes would miss buffers, other programs and the container's limit,
so it asks the kernel.

What to do then depends on who is short. If every short node shed its cells, nodes that have filled up alike would end each other. If any short node stopped the
writes, one machine with a greedy neighbour would stop the cluster. So cells move off only if a minority is exhausted and nobody is low. Otherwise writes get 429,
at the node that takes them, and reads and changes of the graph go on.

With one of five nodes limited to 20 MB, that node ran no cell and Halvard's day went on. With all limited, writes were refused. Neither run came near a real
kill, so whether the reserve of a twelfth is enough under the fastest growth is not known. The simulator does not draw a lack of memory.
