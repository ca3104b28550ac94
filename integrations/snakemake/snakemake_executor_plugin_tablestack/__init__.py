"""`snakemake --executor tablestack`

Snakemake keeps the graph, and hands over jobs as they become ready. Each becomes an `exec` task that runs
the rule's command, or else Snakemake again for just that job. Those that are handed over together are one
Tablestack job, a *batch*, and one query follows all of them.
"""

import contextlib
import os
import secrets
import shlex
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Optional

from snakemake_interface_common.exceptions import WorkflowError
from snakemake_interface_executor_plugins.executors.base import SubmittedJobInfo
from snakemake_interface_executor_plugins.executors.remote import RemoteExecutor
from snakemake_interface_executor_plugins.settings import CommonSettings, ExecutorSettingsBase

from . import direct, launch
from .cluster import Cluster, Unavailable
from .needs import needs
from .updates import Updates, members, outputs_flagged, require_safe_updates

# The pause between queries is this share of the time since a job was last submitted, within these bounds in seconds.
PAUSE_SHARE, SHORTEST_PAUSE, LONGEST_PAUSE = 0.1, 0.02, 1
# A query may be refused for a while, as when all sessions are taken, or for good, as when the credential is revoked.
SECONDS_OF_REFUSALS = 600
ENDED = ("done", "failed", "skipped", "cancelled", "removed")


# Snakemake makes flags of these, and understands `Optional[str]` but not `str | None`.
@dataclass
class ExecutorSettings(ExecutorSettingsBase):
    cluster: Optional[str] = field(
        default=None,
        metadata={"help": "The access file. Otherwise $TABLESTACK_CLUSTER, or the default local cluster."},
    )
    program: Optional[str] = field(default="tablestack", metadata={"help": "The tablestack command."})
    leftovers: Optional[str] = field(
        default="wait",
        metadata={
            "help": "What to do with processes that a rule leaves running.",
            "choices": ["wait", "kill"],
        },
    )


common_settings = CommonSettings(
    non_local_exec=True,
    implies_no_shared_fs=False,
    job_deploy_sources=False,
    # They may be secrets, so they go into the task's environment and not into its arguments.
    pass_envvar_declarations_to_cmd=False,
    auto_deploy_default_storage_provider=False,
)


def task_id(job: Any) -> str:
    return f"{job.name[:40]}/{job.jobid}"


class Executor(RemoteExecutor):
    def __init__(self, *arguments, **keywords):
        # The base class starts the thread that uses these.
        self.has_submitted, self.submitted_at = threading.Event(), time.monotonic()
        super().__init__(*arguments, **keywords)

    def __post_init__(self):
        settings, start = self.executor_settings, self.workflow.workdir_init
        # A Snakefile may have changed the folder since the command was typed.
        access_file = settings.cluster or os.environ.get("TABLESTACK_CLUSTER")
        program = os.path.join(start, settings.program) if os.sep in settings.program else settings.program
        self.cluster = Cluster(program, access_file and os.path.join(start, access_file))
        self.run_name = f"snakemake-{secrets.token_hex(4)}"
        self.receipts = f"/.snakemake-runs/{self.run_name}"
        self.batches_made = 0
        # The ids of each batch's unfinished tasks. `active_jobs` cannot tell what to cancel: it is empty
        # during every check, and lacks a batch that is being submitted.
        self.unfinished: dict[str, set[str]] = {}
        # The copies of each unfinished job's `update` outputs.
        self.updates: dict[Any, Updates] = {}
        self.warned_of_slots = 1
        self.warned_of_needs: set[str] = set()
        self.refused_since: Optional[float] = None

    async def sleep(self):
        """Short jobs are noticed soon, and long ones cost few queries. This thread has nothing else to do."""
        time.sleep(SHORTEST_PAUSE)
        self.has_submitted.wait(min(PAUSE_SHARE * (time.monotonic() - self.submitted_at), LONGEST_PAUSE))
        self.has_submitted.clear()

    def get_job_exec_prefix(self, job):
        return f"cd {shlex.quote(str(self.workflow.workdir_init))}"

    def run_job(self, job):
        self.run_jobs([job])

    def run_jobs(self, jobs):
        jobs = list(jobs)
        if self.batches_made == 0 and self.workflow.remote_execution_settings.immediate_submit:
            self.require_no_order()
        for job in jobs:
            require_safe_updates(job)
            self.run_job_pre(job)
        self.batches_made += 1
        batch = f"{self.run_name}-{self.batches_made}"
        widest = self.widest_worker() if any(job.threads > 1 for job in jobs) else None
        tasks = [self.task(job, batch, widest) for job in jobs]
        self.unfinished[batch] = {task["id"] for task in tasks}
        infos = [
            SubmittedJobInfo(job, f"{batch} {task['id']}", {"batch": batch, "id": task["id"]})
            for job, task in zip(jobs, tasks)
        ]
        # This marks the outputs as incomplete. A rule may begin to write them before its submission has returned.
        for info in infos:
            info.job.register(external_jobid=info.external_jobid)
        self.submit(batch, tasks)
        for info in infos:
            self.report_job_submission(info, register_job=False)
        self.submitted_at = time.monotonic()
        self.has_submitted.set()
        self.logger.info(f"Submitted as Tablestack job {batch}.")
        self.warn_if_too_wide(max(task["slots"] for task in tasks), widest)

    def require_no_order(self):
        """Snakemake leaves the order to the cluster then. A job would begin while its inputs are half written."""
        dag = self.workflow.dag
        remote = {job: dag.get_job_group(job) or job for job in dag.needrun_jobs() if not job.is_local}
        for job, task in remote.items():
            for earlier in dag.dependencies[job]:
                if earlier in remote and remote[earlier] is not task:
                    raise WorkflowError(
                        f"With --immediate-submit, rule {job.name} would not wait for rule {earlier.name}. "
                        "Leave that flag out."
                    )

    def task(self, job: Any, batch: str, widest: Optional[int]) -> dict[str, Any]:
        state = Path(self.workflow.persistence.path).absolute()
        updates = Updates(job, state / "tablestack" / f"{batch}-{job.jobid}", state / "backups")
        # With --immediate-submit, Snakemake reports success before the task has run, so the copies must stay.
        if not self.workflow.remote_execution_settings.immediate_submit:
            self.updates[job] = updates
        orders, slots = direct.orders(job, self.workflow), self.slots(job, widest)
        command = "" if orders else self.snakemake_for(job, slots)
        protected = [os.path.abspath(output) for output in outputs_flagged(job, "protected")]
        program = launch.program(command, self.envvars(), updates.folder, updates.paths, protected, orders)
        # Snakemake ends a service by killing its shell, and not what that has started.
        if self.executor_settings.leftovers == "kill" or outputs_flagged(job, "service"):
            program["leftovers"] = "kill"
        if not self.workflow.remote_execution_settings.immediate_submit:
            program["outputs"] = {launch.RECEIPT: self.receipt(batch, task_id(job))}
        return {
            "id": task_id(job),
            "slots": slots,
            "priority": int(max(-100, min(100, job.priority))),
            **needs(job, slots),
            "exec": program,
        }

    def receipt(self, batch: str, task: str) -> str:
        return f"{self.receipts}/{batch}-{task.rpartition('/')[2]}"

    def snakemake_for(self, job: Any, slots: int) -> str:
        command = self.format_job_exec(job)
        if slots < job.threads:
            command += f" --cores {slots}"
        if any(output.is_storage for output in outputs_flagged(job, "update")):
            # The task's Snakemake would delete the stored object when it clears up after a failure.
            command += " --keep-incomplete"
        return command

    def slots(self, job: Any, widest: Optional[int]) -> int:
        """A group's rules take turns if no worker fits them all. Those joined by a pipe or a service cannot."""
        if outputs_flagged(job, "pipe") or outputs_flagged(job, "service"):
            return max(1, int(job.threads))
        return int(max(1, min(job.threads, max(widest or 1, *(member.threads for member in members(job))))))

    def submit(self, batch: str, tasks: list[dict]):
        """An outage ends a workflow only before it has begun, when the wrong cluster is the likelier cause."""
        while True:
            try:
                return self.cluster.submit(batch, tasks)
            except Unavailable as outage:
                if self.batches_made == 1:
                    raise
                self.logger.warning(f"{outage}; trying again")

    def widest_worker(self) -> Optional[int]:
        try:
            [row] = self.cluster.query(
                "select coalesce(max(slots), 0) as slots from workers where state = 'active'"
            )
        except WorkflowError:
            return None
        return int(row["slots"])

    def warn_if_too_wide(self, slots: int, widest: Optional[int]) -> None:
        if widest is not None and slots > max(widest, self.warned_of_slots):
            self.warned_of_slots = slots
            self.logger.warning(
                f"A job has {slots} threads, and waits for a worker with as many slots. "
                f"The widest has {widest}; --max-threads limits all rules."
            )

    def warn_if_unfit(self, task: str, row: Optional[dict[str, Any]]) -> None:
        if row and row["waits_for"] == "a worker that fits" and row["needs"] not in self.warned_of_needs:
            self.warned_of_needs.add(row["needs"])
            self.logger.warning(f"Job {task} waits for a worker that fits: it needs {row['needs']}.")

    async def check_active_jobs(self, active_jobs):
        rows = self.try_to_look_up({info.aux["batch"] for info in active_jobs})
        for info in active_jobs:
            batch, task = info.aux["batch"], info.aux["id"]
            row = None if rows is None else rows.get((batch, task))
            if row is None or row["state"] not in ENDED:
                self.warn_if_unfit(task, row)
                yield info
                continue
            self.unfinished[batch].discard(task)
            if row["state"] == "done":
                self.report_job_success(info)
            else:
                self.report_failure(info, self.explain(batch, task, row))

    def report_failure(self, info: SubmittedJobInfo, reason: str) -> None:
        if updates := self.updates.get(info.job):
            updates.offer_as_backups()
        if info.job.is_group():
            # Snakemake drops the message of a group.
            self.logger.error(reason)
        self.report_job_error(info, msg=reason)

    def handle_job_success(self, job: Any) -> None:
        if updates := self.updates.pop(job, None):
            updates.drop_copies()

    def handle_job_error(self, job: Any) -> None:
        """Snakemake has cleared up. A file that it restored has a new time, and would pass for updated."""
        if updates := self.updates.pop(job, None):
            updates.undo()

    def try_to_look_up(self, batches: set[str]) -> Optional[dict]:
        try:
            rows = self.look_up(batches)
        except WorkflowError as error:
            if isinstance(error, Unavailable) or self.refused_since is None:
                self.refused_since = time.monotonic()
            if time.monotonic() - self.refused_since > SECONDS_OF_REFUSALS:
                raise
            self.logger.warning(f"{error}; trying again")
            time.sleep(LONGEST_PAUSE)
            return None
        self.refused_since = None
        return rows

    def look_up(self, batches: set[str]) -> dict:
        if not batches:
            return {}
        names = ", ".join(f"'{batch}'" for batch in batches)
        rows = self.cluster.query(f"select job, id, state, error, waits_for, needs from tasks where job in ({names})")
        found = {(row["job"], row["id"]): row for row in rows}
        for batch in batches:
            for task in self.unfinished[batch].copy():
                if (batch, task) not in found:
                    # An operator may remove a job as soon as it is done.
                    is_done = self.cluster.has_file(self.receipt(batch, task))
                    found[batch, task] = {"state": "done" if is_done else "removed", "error": None, "waits_for": None}
        return found

    def explain(self, batch: str, task: str, row: dict) -> str:
        if row["state"] != "failed":
            return f"Its Tablestack job, {batch}, was {row['state']}. "
        return (
            f"Its Tablestack task failed: {row['error']}\n{self.cluster.printed(batch, task)}"
            f"`tablestack task log {batch} {task}` has all that it printed. "
        )

    def cancel_jobs(self, active_jobs):
        for batch in [batch for batch, tasks in self.unfinished.items() if tasks]:
            try:
                self.cluster.cancel(batch)
            except WorkflowError as error:
                self.logger.warning(f"{batch} was not cancelled: {error}")
            else:
                self.undo_cancelled_updates(batch)
            self.unfinished[batch].clear()

    def undo_cancelled_updates(self, batch: str) -> None:
        """A task that was done just before has told Snakemake's records so, and keeps its update."""
        unfinished = self.unfinished[batch]
        jobs = [job for job, its in self.updates.copy().items() if its.paths and task_id(job) in unfinished]
        rows = {}
        with contextlib.suppress(WorkflowError, ValueError):
            rows = self.look_up({batch} if jobs else set())
        for job in jobs:
            is_done = rows.get((batch, task_id(job)), {}).get("state") == "done"
            (self.handle_job_success if is_done else self.handle_job_error)(job)

    def shutdown(self):
        """After an error of the executor's, Snakemake cancels nothing. Its next run would have a rule twice at once."""
        if not self.workflow.remote_execution_settings.immediate_submit:
            self.cancel_jobs([])
        super().shutdown()
        if self.batches_made:
            # There is none if no task was done.
            with contextlib.suppress(WorkflowError):
                self.cluster.remove_directory(self.receipts)
