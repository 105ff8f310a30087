# The packets of bulk

## The problem
On 150 small machines, messages took six times as much processor time as computing, and a quarter of all cores for the storm alone.
A count on those machines, and one in the simulator, agreed: 80,000 packets a second in the storm, though no meter sent anything. The log needs 12,000.
