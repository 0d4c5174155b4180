# The checkpoint example resumes another task

**Found by.** An independent test of everyday use.

**Symptom.** After `pilot delete`, a new task 1 printed the partial sum of the old one.

**Cause.** The file's name had only the owner and the task id, which repeat.

**Fix.** The name also has the task's input, so any file of that name is a valid checkpoint, and a finished task deletes
it. Ignoring the file in attempt 1 would not suffice, because that attempt can be killed before it deletes the file.

**Tests.** `tests/reproductions/usage/checkpoint_example_resumes_other_task.py`.
