# A resize with a deadline kills its pilot's own tasks

**Found by.** An independent test that checked a record of clients' requests.

**Symptom.** During the grace of a reclaim, `pilot resize --deadline` killed the tasks on the reclaimed nodes, and granted the pilot the
same nodes.

**Cause.** The request kept only those of the pilot's nodes that no demand had. Its plan then took the others from that demand, as victims.

**Fix.** It also keeps the nodes that a job, a pilot or a surplus is reclaiming, and withdraws those reclaims. Another urgent request keeps
its victims.

**Test.** `test_resize_withdraws_the_reclaims_of_its_own_nodes` in `tests/scheduler/test_urgent_pilots.py`.
