"""Running a plain `shell` rule's command by itself. A Snakemake for each job would take a second to start.

The command is made here, as the local executor makes it. The submitting Snakemake checks and records the outputs
afterwards in any case. Any rule that needs more than its command gets a Snakemake of its own.
"""

import inspect
import os
import tempfile
from types import FunctionType, SimpleNamespace
from typing import Any

from snakemake_interface_executor_plugins.settings import DeploymentMethod, SharedFSUsage

# The submitting Snakemake sees to all that these mean.
HARMLESS_FLAGS = {"ancient", "directory", "ensure", "multiext", "protected", "report", "temp", "touch"}
HARMLESS_FLAGS |= {"path_modified", "local"}
# Snakemake puts this for what only the job's own machine can tell.
UNKNOWN = "<TBD>"
MOST_BYTES = 60_000
THREADS = ["OMP_NUM", "GOTO_NUM", "OPENBLAS_NUM", "MKL_NUM", "VECLIB_MAXIMUM", "NUMEXPR_NUM"]


def is_plain(job: Any, workflow: Any) -> bool:
    if job.is_group() or not job.is_shell or job.is_shadow or job.benchmark:
        return False
    if workflow.workflow_settings.cache is not None and job.rule.cache.output:
        return False
    deployed = {
        DeploymentMethod.CONDA: job.rule.conda_env,
        DeploymentMethod.APPTAINER: job.rule.container_img,
        DeploymentMethod.ENV_MODULES: job.rule.env_modules,
    }
    flags = {flag for file in [*job.input, *job.output, *job.log] for flag in file.flags}
    return (
        flags <= HARMLESS_FLAGS
        and not any(deployed.get(method, True) for method in workflow.deployment_settings.deployment_method)
        and set(workflow.storage_settings.shared_fs_usage) == set(SharedFSUsage.all())
        and not workflow.remote_execution_settings.immediate_submit
        and not workflow.remote_execution_settings.precommand
        and job.rule.expand_resources(job.wildcards_dict, job.input, job.attempt).get("tmpdir")
        == tempfile.gettempdir()
        and not params_need_tmpdir(job)
    )


def params_need_tmpdir(job: Any) -> bool:
    """Here a `params` function is given `UNKNOWN` for `resources.tmpdir`, and may make anything of that."""
    functions = [it for it in job.rule.params if callable(it)]
    if not any("resources" in inspect.signature(it).parameters for it in functions):
        return False
    local = SimpleNamespace(resources=job.rule.expand_resources(job.wildcards_dict, job.input, job.attempt))
    params, _ = job.rule.expand_params(job.wildcards_dict, job.input, job.output, local)
    return list(params) != list(job.params)


def command_of(job: Any) -> str:
    """Calls the rule's body, with a `shell` that only notes what it is given."""
    from snakemake.utils import format

    commands = []

    def note(command: str, *arguments: Any, **keywords: Any) -> None:
        commands.append(format(command, *arguments, stepout=2, **keywords))

    body = job.rule.run_func
    given = {name: getattr(job, name)._plainstrings() for name in ["input", "output", "log"]}
    given |= {name: getattr(job, name) for name in ["params", "wildcards", "threads", "resources", "jobid"]}
    given |= {"rule": job.rule.name, "basedir": job.rule.basedir}
    noting = FunctionType(body.__code__, {**body.__globals__, "shell": note}, closure=body.__closure__)
    noting(**{name: given.get(name, UNKNOWN) for name in inspect.signature(body).parameters})
    [command] = commands
    return command


def orders(job: Any, workflow: Any) -> dict[str, Any] | None:
    """What the launcher needs to run the job's command, or `None` if the job needs a Snakemake."""
    from snakemake.shell import shell

    try:
        if not is_plain(job, workflow):
            return None
        program = job.resources.get("shell_exec") or shell.get_executable() or "/bin/sh"
        command = " ".join([shell._get_process_prefix(program), command_of(job), shell._process_suffix])
    except Exception:
        # The job's own Snakemake reports a rule's error. It also serves if a release has changed these internals.
        return None
    if UNKNOWN in command or len(os.fsencode(command)) > MOST_BYTES:
        return None
    return {
        "argv": [program, "-c", command.strip()],
        "folder": os.getcwd(),
        "inputs": [str(file) for file in job.input],
        "products": [str(file) for file in [*job.output, *job.log]],
        "directories": [str(file) for file in [*job.output, *job.log] if "directory" in file.flags],
        "patience": workflow.execution_settings.latency_wait,
        "variables": {f"{library}_THREADS": str(job.threads) for library in THREADS},
    }
