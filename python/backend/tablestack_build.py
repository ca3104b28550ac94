"""The build backend (PEP 517): one wheel with the package, the `tablestack` command and the Snakemake plugin.

maturin packs either an extension or a binary, so it runs once for each, with the same flags, and the results
are joined. The command is the native binary itself, which installers copy to `bin/`. No Python starts before it.
"""

from __future__ import annotations

import os
import tempfile
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import maturin
from wheel.wheelfile import WheelFile

ROOT = Path(__file__).resolve().parents[2]
PLUGIN = ROOT / "integrations/snakemake/snakemake_executor_plugin_tablestack"

Settings = Mapping[str, Any] | None

# Both the repository and python/ can be installed. maturin reads the project's settings from the current folder.
os.chdir(ROOT / "python")
os.environ["MATURIN_NO_MISSING_BUILD_BACKEND_WARNING"] = "1"

get_requires_for_build_wheel = maturin.get_requires_for_build_wheel
get_requires_for_build_editable = maturin.get_requires_for_build_editable
prepare_metadata_for_build_wheel = maturin.prepare_metadata_for_build_wheel
prepare_metadata_for_build_editable = maturin.prepare_metadata_for_build_editable


class UnsupportedOperation(Exception):
    """PEP 517's way to tell a frontend that it should build the wheel directly."""


def build_sdist(sdist_directory: str, config_settings: Settings = None) -> str:
    raise UnsupportedOperation("Tablestack has no source distribution. Build a wheel from the repository")


def build_wheel(
    wheel_directory: str, config_settings: Settings = None, metadata_directory: str | None = None
) -> str:
    return _build(maturin.build_wheel, wheel_directory, config_settings)


def build_editable(
    wheel_directory: str, config_settings: Settings = None, metadata_directory: str | None = None
) -> str:
    return _build(maturin.build_editable, wheel_directory, config_settings)


def _build(build_package: Callable[[str, Settings], str], destination: str, settings: Settings) -> str:
    flags = maturin.get_maturin_pep517_args(settings)
    command_flags = [f"--manifest-path={ROOT / 'crates/cli/Cargo.toml'}", "--bindings=bin", *flags]
    with tempfile.TemporaryDirectory() as package_folder, tempfile.TemporaryDirectory() as command_folder:
        package = Path(package_folder, build_package(package_folder, settings))
        command = Path(
            command_folder, maturin.build_wheel(command_folder, {"maturin.build-args": command_flags})
        )
        with WheelFile(Path(destination, package.name), "w") as wheel:
            for source in sorted(PLUGIN.rglob("*.py")):
                wheel.write(str(source), str(source.relative_to(PLUGIN.parent)))
            _copy(command, wheel, lambda name: ".data/scripts/" in name)
            wheel.write(str(ROOT / "LICENSE"), f"{wheel.dist_info_path}/licenses/LICENSE")
            # WheelFile writes a new RECORD when it closes.
            _copy(package, wheel, lambda name: name != wheel.record_path)
    return package.name


def _copy(source: Path, wheel: WheelFile, is_wanted: Callable[[str], bool]) -> None:
    with WheelFile(source) as members:
        for member in members.infolist():
            if is_wanted(member.filename):
                wheel.writestr(member, members.read(member))
