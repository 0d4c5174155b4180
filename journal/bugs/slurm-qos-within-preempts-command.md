# A job of the urgent QOS preempts a granted command

**Found by.** An independent test of the bridge.

**Symptom.** With `PreemptMode=within,cancel` on `urgent_qos`, a job of that QOS preempted a guaranteed holder, and its rank was `lost`.

**Cause.** Only each QOS's `Preempt` list was read.

**Fix.** `WITHIN` on that QOS or on the cluster is a defect of the guarantee, which refusals and `doctor` name.

**Test.** `test_pool_without_a_guarantee_is_an_error` in `tests/slurm/test_policy.py`.
