# A chain of symbolic links disables a node

**Found by.** An independent test of access control.

**Symptom.** After one job, every grant on the node was lost, and the agent did not start again.

**Cause.** The job could write to the machine's `/var/tmp`, and the init followed links by unbounded recursion.

**Fix.** The init follows at most 40 links, in a loop, and a working directory of `/var/tmp` is the private one.

**Tests.** `tests/reproductions/access/symbolic_link_chain_disables_node.py`. In
`tests/agent/test_private_directories.py`: `test_long_chain_of_links_does_not_end_the_init`.
