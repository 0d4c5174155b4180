# A copied link defeats `fs.protected_symlinks`

**Found by.** A reading of the code.

**Symptom.** Another user's link in `/tmp` belonged to the grant's user inside the grant. The kernel's check goes by
that owner.

**Cause.** The init copied the link under the owner's account.

**Fix.** The init mounts the link itself. The test checks the owner, not the kernel's refusal, because the setting
belongs to the whole machine.

**Tests.** In `tests/agent/test_private_directories.py`:
`test_link_keeps_its_owner_and_a_replaced_shared_path_is_current`.
