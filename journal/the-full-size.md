# The national load on 150 small machines

## The questions
[The slice](the-slice.md) gave 15 machines their full share. What depends on the number of machines had not run.

1. **Do 4 million meters load at all on 150 one-core machines in five sites, and how fast?** Such a cluster has 18 ingest shards and over 200 cells, and codes each batch for 150 disks.
   One machine cannot say: 150 nodes would share its cores, and the state does not fit its disk. The rate decides how many days the real run can have.
2. **What do the storm's alarms wait beside that load, with shards and without?** Shards cost a second save, and on the slice the storm's writers fell minutes behind.
3. **Is every bill right after machines are replaced, and the leader's is destroyed, during the load?**
4. **Where does the time go when the leader's site is cut off?** The new leader had outputs after 876 ms, and the client waited for 1,615.
5. **Do 1,000 nodes still carry 30 million updates a second, and what does the loss of the leader's machine cost?** That last ran on 0.1.0.

The first four need the 150 machines, and one or two for the clients. The last needs about 300 cores for a few minutes.
