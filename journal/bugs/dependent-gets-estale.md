# A dependent gets ESTALE on its parent's result (open)

- **Found by** the promise check, once, with seed 3461029183 of the contended load. It has not been reproduced.
- **Cause:** a kernel that still caches the result under its attempt's name can refuse the lookup of the new name. A launch revalidates
  only the latest 256 results that the same agent has written.
- **Fixed in part:** a new pilot incarnation used to know none of them. It now looks up the nodes of the latest 10,000 results, which
  delays its start by at most 2 s.
- **Not fixed:** an older parent, or one under another agent on the same kernel. Revalidating every parent would cost a launch a round
  trip for each. Readers outside the pilot still depend on their mount options.
- **A wrong result is possible:** a glob omits a path whose lookup fails. That follows from the shell's rules, and was not observed: 600
  results on bindfs, renamed behind its cache, gave no ESTALE.
- **Not tried:** an attempt's directory in `DIR` itself. The kernel should need no lock to move an entry within one parent. That changes the
  layout that agents of 0.5.0 create.
- **Tests:** `test_successor_revalidates_a_result_on_the_node_that_wrote_it`. `test_old_result_is_revalidated_on_the_node_that_wrote_it`
  shows the remaining gap, and is expected to fail.
