# A dependent gets ESTALE on its parent's result (open)

- **Found by** the promise check, once, with seed 3461029183 of the contended load. It has not been reproduced.
- **Cause:** a kernel that still caches the result under its attempt's name can refuse the lookup of the new name. A launch revalidates
  only the latest 256 results that the same agent has written under the present pilot incarnation.
- **Not fixed,** and no fix has been tried: a parent from before a failover, an older one, or one under another agent on the same kernel.
  Readers outside the pilot still depend on their mount options.
- **Test:** `test_successor_revalidates_a_result_on_the_node_that_wrote_it` shows the gap after a failover, and is expected to fail.
