# Dedicated nodes and health hooks

## Problem

A process that `sshd`, `atd` or a user's systemd starts is no descendant of the init, so it survived the handoff.

## Ending the processes

| Option | Why not |
| --- | --- |
| Adopt each login into the containment, as `pam_slurm_adopt` does | A PAM module in C. A process cannot change its own PID namespace, and a user's systemd is no login |
| Kill every process of every ordinary account | One wrong flag on a workstation ends everybody's work |
| `kill(-1)` from a child with the user's id | It is atomic, but the user's processes can stop that child first, and it does not tell when they are dead |
| Scan `/proc` for the former owner's id (chosen) | It must be repeated until a listing has no new pid. The test has a daemon that forks and exits every millisecond |

The scan skips the children of `kthreadd`, which are most of the processes of a large node. It starts when the containment
is empty, not at the Revoke, so it also runs at a loan's end without a scheduler. The init has the owner's id, so a
dedicated node uses the init's exit as its proof. The owner's name is in `/run`, which outlives a crashed agent and a lost
run directory, and ends with the processes at a reboot.

The switch is an option of the agent and not a key of `site.toml`, because agents in Slurm jobs read the same file.

## Denying logins

`/etc/nologin` needs no set-up, but it also locks out the owner and administrators who use `sudo`. `pam_exec` would start
Python for each login. The stock `pam_listfile` reads a file that the agent replaces at each grant. A missing file permits
everyone, so an agent that cannot start locks nobody out. PAM may have permitted a login just before the file changed,
so a second scan follows after one second.

## Health hooks

A failing health hook could have used the existing state `faulty`. But the fence refuses a Grant in that state, so a hook
that fails between the commit and the Grant would cost a granted request a rank. And an owned node has no such state. The
error is therefore a field of every report, and the scheduler treats it as a drain. The agent connects only after each hook
has run once, because otherwise each restart would return a broken node to use for a moment.
