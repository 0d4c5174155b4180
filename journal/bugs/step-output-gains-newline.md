# A step adds a newline to binary output

**Found by.** An independent test of the clients and connectors.

**Symptom.** With several ranks, of which one wrote doubles, 200 of 300 values in the output file were wrong.

**Cause.** The fix for spliced lines ended every rank's last line with a newline. Release 0.4.0 did not.

**Fix.** That newline is written only when more output follows on the same stream.

**Cost.** None. A node's shared log, which also mixes in standard error, still gets the newline at once.

**Test.** `tests/reproductions/clients/step_output_gains_newline.py`.
