"""Turns a job's resources into the fields of its task."""

import inspect
from typing import Any

from snakemake_interface_common.exceptions import WorkflowError

from .updates import members

GPU_NAMES = ("gpu", "gpus", "nvidia_gpu")
# Each job runs in a Snakemake of its own, which counts against the job's memory.
LEAST_MEMORY_MB = 200


def needs(job: Any, slots: int) -> dict[str, Any]:
    fields: dict[str, Any] = {}
    if any(map(states_memory, members(job))) and (memory := amount(job, "mem_mb", slots)):
        fields["memory_mb"] = max(memory, LEAST_MEMORY_MB)
    resources = {"gpu": max(amount(job, name, slots) for name in GPU_NAMES)}
    resources |= {name: amount(job, name, slots) for name in listed(job, "tablestack_resources")}
    if any(resources.values()):
        fields["resources"] = resources
    if labels := listed(job, "tablestack_labels"):
        fields["labels"] = labels
    return fields


def states_memory(job: Any) -> bool:
    """Snakemake guesses the memory of a rule that states none. No rule is killed for passing a guess."""
    from snakemake import resources

    stated = job.rule.resources.get("mem_mb")
    guess = getattr(getattr(resources, "Resources", None), "DEFAULTS", {}).get("full", {}).get("mem")
    return stated is not None and (guess is None or guess not in texts_of(stated))


def texts_of(resource: Any) -> list[str]:
    """Snakemake keeps an expression as `raw`, but once it has made `mem_mb` of `mem`, only in the function's closure."""
    function = inspect.unwrap(getattr(resource, "_evaluator", None) or resource)
    held = inspect.getclosurevars(function).nonlocals.values() if inspect.isfunction(function) else ()
    return [it for it in (getattr(resource, "raw", None), *held) if isinstance(it, str)]


def amount(job: Any, name: str, slots: int) -> int:
    """A group whose rules take turns needs only enough for as many of them as it has slots."""
    whole = number(job, name)
    if slots >= job.threads:
        return whole
    return min(whole, sum(sorted(number(member, name) for member in members(job))[-slots:]))


def number(job: Any, name: str) -> int:
    value = job.resources.get(name) or 0
    try:
        return int(value)
    except ValueError:
        raise WorkflowError(f"The resource {name} of {job.name} must be a number, not {value!r}.") from None


def listed(job: Any, name: str) -> list[str]:
    lists = (str(member.resources.get(name) or "") for member in members(job))
    return sorted({word for words in lists for word in words.replace(",", " ").split()})
