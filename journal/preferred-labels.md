# Preferred labels

## The problem

`--same-label` refuses five nodes on racks of four, and without it 300 victims were in 257 racks. A preference must never refuse or delay a request.

## Options

| Design | Verdict |
| --- | --- |
| Racks as pools, as for `--same-label` | Admission would choose the racks, so it could delay, and every plan would have 1,500 pools |
| A filter on the selection, with a second pass without it | It needs the cheapest loss and the kill time first, and must be remembered for each later plan |
| Exchange the nodes of a finished selection (chosen) | The ordinary choice is the fallback, and gives the bounds for the loss and the time |

The exchange admits candidates up to six thresholds of cost. For each it takes the fullest racks, and last the cheapest that has the rest. The fewest racks
within the bound win. It does not model pilots' minimums, so one round could end on three racks where two were possible. It now runs up to three.

A later plan prefers idle nodes to victims, which would undo the choice. So such a demand keeps its victims unless the idle nodes suffice.

**The bound** is twice the least loss plus 60 s a slot. A factor alone packs almost nothing, because the cheapest of many nodes are nearly free.

## What it gains and costs

One plan in `leader_shift.py`'s model, with 100,000 busy nodes in racks of 64. The times are medians of nine, in CPU time on a loaded host.

| Nodes | Racks without | With | Lost slot-seconds without | With | Plan without | With |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 3 | 1 | 1 | 19 | 3.7 ms | 18 ms |
| 56 | 49 | 1 | 82 | 7,758 | 3.4 ms | 22 ms |
| 300 | 257 | 5 | 842 | 42,958 | 5.3 ms | 31 ms |
| 3,000 | 1,323 | 47 | 29,122 | 470,728 | 18 ms | 128 ms |
