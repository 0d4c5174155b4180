# `doctor` calls a mounted directory unmounted during an upgrade

**Found by.** An independent test of the core. It was a lead from reading the code.

**Symptom.** Until most schedulers were upgraded, `doctor` gave the error "is not mounted".

**Cause.** Schedulers of release 0.4.0 create no marker.

**Fix.** A directory with data gets a warning that names the upgrade. An empty one cannot be told from a mount point, so
its error names both causes.

**Tests.** `test_doctor_only_warns_of_a_used_directory_during_an_upgrade`.
