# The national load at size

## The questions
Pages and stripes had run with 8,000 meters for 430 days, on five processes that share one large machine.

1. **What breaks when a node has one core, 4 GiB and a disk of its own, with far links to the others?** One machine cannot say: its nodes share 32 cores, 125 GB of page cache and one disk.
   The smallest cluster with each machine's full share and all five sites is the slice: 400,000 meters on 15 machines, and one more for the benchmark. A short history comes first, and then all 430 days with faults.
2. **On 150 small machines, what does a change of the leader cost, and is the backlog on cold links the largest step after the silence,** as [the simulator says](a-change-of-the-leader.md)?
3. **Do small machines hold their full share through faults?** They load only 1.7 million readings a second, so 430 days would take them nearly three hours. So 15 larger machines load it, the small ones join, and the larger are drained.
