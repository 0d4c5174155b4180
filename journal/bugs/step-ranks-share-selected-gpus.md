# A step's ranks all get the GPUs that the script has selected

**Found by.** An independent attempt to break the fix of a step's variables.

**Symptom.** With `CUDA_VISIBLE_DEVICES=0,1`, both ranks of a node got `0,1`.

**Cause.** That fix replaced each rank's share with the caller's whole list.

**Fix.** The ranks divide the caller's list. `PET_MASTER_ADDR` also follows a changed `MASTER_ADDR`.

**Cost.** None.

**Test.** `tests/reproductions/clients/step_ranks_share_selected_gpus.py`.
