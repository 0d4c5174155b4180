"""How a task reports that its work so far is saved: it writes its id, as one line, to a named pipe."""

import os
import warnings

PIPE_VARIABLE = "NODELEASE_CHECKPOINT_PIPE"


def report_checkpoint() -> None:
    """State that a later attempt of this task would resume from here. Outside a task it does nothing."""
    if path := os.environ.get(PIPE_VARIABLE):
        try:
            with open(path, "w") as pipe:
                print(os.environ["NODELEASE_TASK_ID"], file=pipe)
        except OSError as error:  # The checkpoint itself is saved, so the task goes on.
            warnings.warn(f"cannot report the checkpoint: {error}", stacklevel=2)
