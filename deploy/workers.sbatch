#!/usr/bin/env bash
# Lends a Slurm allocation to a running cluster: a worker on each node, with a slot for each CPU.
#
#     sbatch --nodes 50 --time 8:00:00 workers.sbatch /shared/worker.toml [WORKER FLAGS]
#
#SBATCH --job-name=tablestack-workers
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
# The signal may come up to a minute earlier than asked, and never later.
#SBATCH --signal=TERM@90
#SBATCH --no-kill
set -euo pipefail

export TABLESTACK_CLUSTER=${1:?give worker.toml, at a path that every node can read}
shift

# The other workers go on if one dies. Each node fills in its own name and CPUs.
# shellcheck disable=SC2016
exec srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none sh -c \
    'exec tablestack worker --name "$SLURMD_NODENAME-$SLURM_JOB_ID" --slots "$SLURM_CPUS_ON_NODE" --drain 60 "$@"' \
    worker "$@"
