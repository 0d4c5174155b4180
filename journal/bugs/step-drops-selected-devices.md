# A step dropped the devices that its caller had selected

**Found by.** An independent test of the core.

**Symptom.** `ROCR_VISIBLE_DEVICES=1 nodelease exec` started a step without that variable. So did `CUDA_VISIBLE_DEVICES=1` on
an agent without `--gpus`.

**Cause.** Device variables are never inherited, because they describe one machine. A step's client made an exception only
for a variable that the run had set and the script had changed.

**Fix.** A run's processes get the original value of each device variable of their agent. The client passes every device
variable that has another value, or no original one. A step from outside the run still passes none.

**Cost.** None.

**Test.** `test_step_gets_the_devices_that_its_caller_has_selected` in `tests/launch/test_steps.py`.
