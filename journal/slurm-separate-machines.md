# The bridge on separate machines

## Question

Every test of the bridge has run on one kernel, with one clock and a local directory. Do a script's single start, its deadline and the gate
still hold when the scripts' directory is on a network file system with caches, when the nodes' monotonic clocks differ, when the bridge's wall
clock is wrong, and when a machine is cut off without a reset? One machine cannot show any of these. The smallest cluster that can has eight:
the users with the scheduler, `slurmctld`, the bridge, and five nodes, of which two are reserved.
