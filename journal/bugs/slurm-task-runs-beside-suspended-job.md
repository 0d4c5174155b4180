# Tasks run beside a suspended Slurm job

**Found by.** An independent test of the bridge.

**Symptom.** A guaranteed holder preempted jobs of a partition with `PreemptMode=SUSPEND`. They stayed on their nodes, beside a pilot's tasks, and
`doctor` reported nothing.

**Cause.** Every mode of preemption counted as freeing the node.

**Fix.** Such a site has no guaranteed holders, so requests are refused with the line to change. If ordinary holders would suspend jobs, the bridge
does not start. `doctor` reports both. That costs such a site its pool until it changes the mode. Under `preempt/qos`, the default QOS of the bridge's
account is not read.

**Test.** `test_pool_without_a_guarantee_is_an_error` and `test_preemptible_holders_may_suspend_no_job` in `tests/slurm/test_policy.py`.
