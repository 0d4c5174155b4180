# A logout kills a step under `nohup`

**Found by.** An independent test of the clients and connectors.

**Symptom.** `nohup nodelease job exec` forwarded SIGHUP, which killed the step.

**Cause.** The client blocks the signals that it forwards, and the kernel queues a blocked signal even if it is ignored.

**Fix.** An ignored SIGHUP is not forwarded. Other ignored signals still are: a shell ignores SIGINT for each background
command, and scripts interrupt background steps with it.

**Cost.** None.

**Test.** `tests/reproductions/clients/hangup_kills_step_under_nohup.py`.
