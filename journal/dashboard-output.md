# The end of a long output in the dashboard

The page read a log from its start, eight chunks in each refresh of 5 s. A failed task with 97 MB of errors showed lines from the middle.

| Option | Result |
| --- | --- |
| A size or a negative offset in the API | A running task's output comes through its pilot, agent and supervisor, so three messages would change, and older agents would not answer |
| The browser searches for the end | Each probe inside the log transfers up to 4 MB, perhaps through SSH |
| **The dashboard's gateway searches** | Chosen. Probes grow eightfold and then bisect, and a chunk shorter than the others is the end. The browser gets 64 KiB |

A first version read on until a chunk was empty, which a command that keeps writing never allows.

The first test in a browser found the right text and still failed: in a window of 720 pixels, the end of the box was below the table of attempts
and out of view. The output now follows the summary, with standard error first for a failed attempt.
