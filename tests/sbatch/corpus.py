"""Scripts whose results are the same under nodelease and under Slurm.

test_scripts.py runs them under nodelease, and slurm/check_script_parity.py under a real Slurm. Both must
give the results in results.json, which are Slurm's.
"""

import json
import re
from pathlib import Path

ARGUMENTS = ["first", "second word"]
HEADER = "#!/bin/bash\n#SBATCH --time=5\n#SBATCH --output=out.txt\n#SBATCH --error=/dev/null\n"
TASK = """bash -c 'echo $SLURM_PROCID $SLURM_LOCALID $SLURM_NODEID $SLURMD_NODENAME $SLURM_NTASKS'"""
SCRIPTS = {
    "job_variables": HEADER
    + """#SBATCH -N 2 --ntasks-per-node=2 -c2 -J 'scan 7'  # a comment
##SBATCH --nodes=3
 #SBATCH --nodes=3
echo "$# $1 [$2]"
#SBATCH --nodes=3
for name in JOB_NAME JOB_NUM_NODES NNODES NTASKS NPROCS NTASKS_PER_NODE TASKS_PER_NODE CPUS_PER_TASK \\
    CPUS_ON_NODE JOB_CPUS_PER_NODE PROCID LOCALID NODEID GTIDS RESTART_COUNT STEP_ID ARRAY_TASK_ID; do
    echo $name=$(printenv SLURM_$name)
done
[ $SLURM_JOB_ID = $SLURM_JOBID -a $SLURM_SUBMIT_DIR = $PWD -a $SLURM_JOB_USER = $(id -un) ] && echo consistent
echo $SLURMD_NODENAME $(scontrol show hostnames "$SLURM_JOB_NODELIST") $(scontrol show hostname)
scontrol show hostnames 'a[08-10,3],b'
""",
    "steps": HEADER
    + f"""#SBATCH --nodes=3
#SBATCH --ntasks-per-node 2
run() {{ echo "srun $*"; srun "$@" {TASK} | sort; }}
nodes=($(scontrol show hostnames))
run
run -n 3
run -n 2
run -n 1
run -N2 -n2
run --ntasks-per-node=1 -n3
run -N1 -n2 -w ${{nodes[1]}}
run -N2 -n2 -x ${{nodes[0]}}
run -N1 -n1 -r 2
srun -N2 -n4 bash -c 'echo $SLURM_STEP_ID $SLURM_STEP_NUM_NODES $SLURM_STEP_NUM_TASKS $SLURM_JOB_NUM_NODES \\
    $SLURM_NNODES $SLURM_STEP_TASKS_PER_NODE $SLURM_GTIDS \\
    $(scontrol show hostnames $SLURM_STEP_NODELIST)' | sort
""",
    "step_defaults": HEADER
    + f"""#SBATCH -N 2 --ntasks-per-node=2
SLURM_NNODES=1 SLURM_JOB_NUM_NODES=1 srun -n2 {TASK} | sort
(unset SLURM_NTASKS SLURM_NPROCS; srun {TASK} | sort)
srun -N1 -n1 --export=ALL,'LIST="a,b"' printenv LIST
mkdir sub
srun -N1 -n1 -J step -D sub -o %x.txt -e error-%t.txt pwd
""",
    "uneven_tasks": HEADER
    + f"""#SBATCH -N 2 -n 3 -c 2
echo $SLURM_TASKS_PER_NODE
srun {TASK} | sort
""",
    "one_task_on_each_node": HEADER + f"#SBATCH -N 3\necho [$SLURM_NTASKS]\nsrun {TASK} | sort\n",
    "nodes_from_tasks": HEADER + f"#SBATCH --ntasks=4 --ntasks-per-node=2\nsrun {TASK} | sort\n",
    "exit_codes": HEADER
    + """#SBATCH -N 2 --ntasks-per-node=2
srun bash -c 'exit $((SLURM_PROCID * 2 % 5))'; echo $?
srun bash -c '[ $SLURM_PROCID != 1 ] || exit 3; sleep 0.5; echo survives'; echo $?
srun -n1 bash -c 'kill -USR1 $$'; echo $?
srun -K bash -c '[ $SLURM_PROCID != 1 ] || exit 3; sleep 200; echo survives' || echo killed
srun -N 3 true; echo $?
srun -n1 ./missing || echo missing
exit 7
""",
    "streams": HEADER
    + """#SBATCH -N 2 --ntasks-per-node=2
srun -l bash -c 'echo a; printf b' | sort
echo shared | srun cat
seq 100000 | srun cksum
srun -n2 bash <<'END' | sort
echo task $SLURM_PROCID
END
srun --output=task-%2t-%n.txt --error=step-%s.txt -n2 bash -c 'echo out $SLURM_PROCID; echo err >&2'
""",
    "environment": HEADER
    + """#SBATCH -N 2 --export=ALL,SAMPLE=7
export TMPDIR=$PWD HOME=/nonexistent OMP_NUM_THREADS=3
greet() { echo "function $SAMPLE $TMPDIR $HOME $OMP_NUM_THREADS $SUBMITTED $(umask)"; }
export -f greet
umask 027
srun bash -c greet
mkdir sub && cd sub && srun -n1 pwd && srun -n1 --chdir=/usr pwd
srun -n1 --export=SAMPLE,OTHER=1 /bin/bash -c 'echo "[$SAMPLE $OTHER $SUBMITTED] $SLURM_PROCID"'
yes | head -1; echo ${PIPESTATUS[0]}
""",
    "concurrent_steps": HEADER
    + """#SBATCH -N 2 --ntasks-per-node=2
mkdir running
for index in $(seq 8); do
    srun --exclusive -N1 -n1 bash -c "touch running/$index
        until [ -e running/.full ]
        do [ \\$(ls running | wc -l) -lt 4 ] || touch running/.full; sleep 0.05; done
        sleep 0.5; ls running | wc -l >> running/.counts; rm running/$index" &
done
wait
echo $(wc -l < running/.counts) steps, at most $(sort -n running/.counts | tail -1) at a time
srun -N2 -n2 bash -c 'touch running/started; until [ -e running/released ]; do sleep 0.05; done' &
until [ -e running/started ]; do sleep 0.05; done
srun --overlap -N1 -n1 touch running/released
wait $! && echo overlapped
""",
    "files": """#!/bin/bash -e
#SBATCH --job-name=scan -t 0:30 --chdir=logs
#SBATCH -o %x-%j-%%-%a.txt -e %x.%N.txt
#SBATCH --input=input --open-mode=append
cat
echo error >&2
""",
    "array": """#!/bin/sh
#SBATCH --array=1-5:2%2 -t 1
#SBATCH --output=array-%A-%3a.txt
echo $SLURM_ARRAY_TASK_ID $SLURM_ARRAY_TASK_COUNT $SLURM_ARRAY_TASK_MIN $SLURM_ARRAY_TASK_MAX \\
    $SLURM_ARRAY_TASK_STEP
srun printenv SLURM_ARRAY_TASK_ID
""",
    "python_script": """#!/usr/bin/env python3
#SBATCH -t 1 -o out.txt
import os, sys
print(sys.argv[1:], os.environ["SLURM_JOB_NAME"], os.environ["SLURM_JOB_NUM_NODES"])
""",
}
RESULTS = json.loads(Path(__file__).with_name("results.json").read_text())


def prepare_directory(directory, name):
    (directory / "logs").mkdir()
    (directory / "logs" / "input").write_text("from the input\n")
    (directory / "job.sh").write_text(SCRIPTS[name])


def read_results(directory, job_id, node_names, exit_code):
    """Return the exit code and the text files, with placeholders for what differs between two runs."""

    def normalize_text(text):
        text = re.sub(rf"(?<=-){job_id}(?=-)", "JOB", text.replace(str(directory), "DIRECTORY"))
        for index, name in enumerate(node_names):
            text = re.sub(rf"(?<![\w-]){name}\b", f"NODE{index}", text)
        return text

    files = {
        normalize_text(str(path.relative_to(directory))): normalize_text(path.read_text()).splitlines()
        for path in directory.rglob("*.txt")
    }
    return {"exit_code": exit_code, "files": dict(sorted(files.items()))}
