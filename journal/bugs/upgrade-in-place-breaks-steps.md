# Steps failed on an agent of 0.4.0 after the upgrade of its files

**Found by.** An independent test of the operator's tools, before a release had the fault.

**Symptom.** Between `pip install` and an agent's restart, each step on its node failed with exit code 127.

**Cause.** The running agent starts the new step server, which sent requests about private directories to descriptor 0.
Only a new init passes a socket there.

**Fix.** Without that socket, the server starts the step as 0.4.0 did.

**Cost.** Until its restart, such an agent does not check a step's private directories.

**Tests.** `tests/reproductions/operations/upgrade_in_place_breaks_steps.py`.
