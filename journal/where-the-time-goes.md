# Where the main job's time goes

## The question

One machine of 32 cores holds 1,000 real agents, and there the storm is bound by that machine's CPU. The site has 4,000 agents and 30
pilots, and its nodes do not share their cores with the leader. Where does the time of a request for 300 nodes go at that size, with real
agents on separate machines: to the leader, the store, the network or the nodes? Only more machines can answer that.
