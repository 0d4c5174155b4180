# A task's own thread count did not reach the tasks that it submitted

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After `export OMP_NUM_THREADS=77` in a task, its nested task had the share of the cores.
- **Cause:** The client omitted each variable that the node had set, whatever its present value.
- **Fix:** The node also states the value, and the client omits only variables that still have it.
- **Cost:** One more variable in a task.
- **Tests:** `test_task_passes_only_a_changed_thread_count_to_what_it_submits`.
