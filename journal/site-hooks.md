# Site hooks

## Problem

A site must clean scratch space and check GPUs between two owners. The handoff treats a node that is not clean
0.75 s after its kill time as failed and takes a substitute. So a healthy hook of two seconds would quarantine
every victim, and each substitute after it.

## Where the hook runs

These options were compared by reasoning; only the third was built.

| Option | Why not |
| --- | --- |
| In the next owner's containment, before its command | The node is committed by then, and there is no substitution after the commit |
| In a containment of its own, for the kernel timer and the proof of death | Its mounts would not reach the host, and it would not see the host's processes. Remounting scratch space is a main use |
| A child of the agent in its own process group (chosen) | A hook that calls `setsid` leaves a process behind. Hooks are the site's own code, so that is accepted |

The hook has the node's daemon tag. Without it, the orphan of a crashed agent could empty scratch space under the
next owner. For the same reason the hooks run at each agent start: the successor cannot know whether they finished.

The failure is reported before the killed hook is reaped. The likely cause of a timeout is a hung file system, in
which a process outlives SIGKILL. A retry still waits for its death, so two copies never run.

## How long the scheduler waits

- Adding the hooks' timeout to `substitution_timeout_s` would also slow the substitution of dead nodes.
- Waiting for the whole timeout would let one hung hook of 60 s use up a deadline of 30 s.
- Chosen: a node that has not answered is late after 0.75 s as before. One that has answered `draining` gets the
  hooks' timeout, but at most half of the time from its kill until the cut-off. A failure is reported, so it needs
  no timer. The latest kill time moves earlier by twice the timeout, within half of the window.

The states `draining` and `faulty` already existed, so the wire protocol is unchanged. Without hooks the fence does
one more comparison in each step.

## Cost

Hooks add their run time to every handoff and to the regrowth after it. A quarter of the fault simulator's `mixed`
seeds have a hook that is slow or fails; 200 seeds passed.
