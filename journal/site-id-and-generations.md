# The site's id, and the generation of a restore

**Problem.** A machine that lacks a mount sees an empty, writable directory, and whatever it writes there is hidden when the mount
returns. A restore must also give all members one generation that was never used. Up to 0.5.0 both were inferred, in 266 lines
with 16 bug reports and three open issues.

| Inference | Where it failed |
| --- | --- |
| A directory is shared if most schedulers have marked it | A single replica is its own majority, and marked the mount point |
| So a single replica consults `/etc/fstab` | Automounts and mount units are not listed, and an obsolete entry stopped a local cluster |
| A directory with any data is shared | `lost+found` is data. An archive that a purge had emptied was refused |
| An empty replacement is shared if most replicas propose it | It needed a second kind of marker, and still not for the archive |
| A member joins the latest restore unless all of that one's members have stopped | A late member began another generation, and the store had no quorum |

No observation of a directory tells a new shared directory from a mount point, and none tells a late member from the first of a
new restore. The administrator knows both.

| Option | Verdict |
| --- | --- |
| The id in `site.toml`, which daemons compare | Daemons of 0.5.0 reject an unknown key, so it could not precede a rolling upgrade |
| The id in the store | Agents do not reach the store, and a restore runs without it |
| **A command writes the id into both directories, and daemons require the file** | Chosen. `doctor` and a restore also compare the two |
| **That command also writes the id into `site.toml`, as a comment that daemons compare** | Chosen later, because an agent used another site's directory. Earlier releases ignore it. A copied configuration with another, empty `output_directory` gets a new id |
| **`--generation` is required** | Chosen. It must exceed that of every other restore, and of this one once a majority has started |

At first an agent started without the file, so an administrator who skipped the command lost every large output. It now refuses to
start, and its unit retries. The other daemons start, because without the file they only keep data in the store or answer with an
error, and a scheduler must not depend on a mount.

A late member needs no rule: it starts with an empty disk, and the start gate copies the others' data.

`local up` marks a state directory once, and later only a directory that it creates. Marking at every start would bring the first
failure back for a state directory whose archive is a mount.
