# A slow login survives a handoff

**Found by.** A reading of the code.

**Symptom.** With a PAM module that took 2 s, the former owner's command ran over ssh after the node was clean.

**Cause.** PAM had permitted the login, and its process was still root's during both sweeps.

**Fix.** The PAM file checks again at the start of the session, after `pam_loginuid` has marked the process. The sweep
also kills each process with the owner's login uid that `sshd`, `atd` or `cron` has forked. A login is thus either
denied or marked before the sweep.

**Cost.** Sites must install the PAM file again. A killed session's PAM modules do not close it. Without the kernel's
audit support, or with an `sshd` that a socket unit starts for each connection, only the second check applies.

**Rejected.** Killing every process with that login uid would end the daemons that an administrator has started with
`sudo`.

**Tests.** `test_slow_login_ends_with_the_grant` in `tests/agent/check_logins.py`.
