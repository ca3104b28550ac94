"""Lets a function use the modules of its submitter that are not installed, such as a `helpers.py` beside a script.

Their sources travel as a *bundle* among the job's constants, and interpreters import them from that. So a module
is run once in each interpreter and keeps its globals, as in a process pool.
"""

from __future__ import annotations

import dis
import functools
import importlib.abc
import importlib.util
import io
import itertools
import operator
import os
import pickle
import pkgutil
import sys
import sysconfig
import threading
import weakref
import zlib
from collections.abc import Callable, Iterable, Iterator
from importlib.machinery import (
    BYTECODE_SUFFIXES,
    EXTENSION_SUFFIXES,
    SOURCE_SUFFIXES,
    ExtensionFileLoader,
    FileFinder,
    ModuleSpec,
    PathFinder,
    SourceFileLoader,
    SourcelessFileLoader,
)
from types import CodeType, ModuleType
from typing import Any

_STANDARD_LIBRARY = os.path.join(sysconfig.get_path("stdlib"), "")
# A larger constant would make `submit` wait for the cluster.
_PART_BYTES = 48 << 10
_FOLDERS_OF_PACKAGES = {"site-packages", "dist-packages"}

# A module's file and its bytes, which a namespace package lacks; and a package's folders.
Source = tuple[str | None, bytes, list[str] | None]
# The modules in a package's folders, each with whether it is a package.
Listing = list[tuple[str, bool]]


def imports(code: CodeType, package: str | None) -> Iterator[str]:
    """The names of all the modules that this code may import, also inside its functions."""
    loaded: list[Any] = [0, None]
    for step in dis.get_instructions(code) if dis.opmap["IMPORT_NAME"] in code.co_code[::2] else ():
        if step.opname == "IMPORT_NAME" and isinstance(level := loaded[0], int):
            above = package.rsplit(".", level - 1)[0] if level and package else ""
            yield (name := f"{above}.{step.argval}".strip("."))
            yield from (f"{name}.{item}" for item in loaded[1] or ())
        elif step.opname != "EXTENDED_ARG":
            loaded = [loaded[1], step.argval]
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from imports(constant, package)


def _globals_of(module: object) -> dict[str, Any]:
    """It goes around `getattr`, which would load a lazy module."""
    return object.__getattribute__(module, "__dict__") if issubclass(type(module), ModuleType) else {}


def _spec_of(name: str) -> ModuleSpec | None:
    return _globals_of(sys.modules.get(name)).get("__spec__")


def _is_own(spec: ModuleSpec) -> bool:
    if spec.name.partition(".")[0] == __package__ or spec.origin and not spec.origin.endswith(".py"):
        return False
    return any(
        not place.startswith(_STANDARD_LIBRARY) and _FOLDERS_OF_PACKAGES.isdisjoint(place.split(os.sep))
        for place in ([spec.origin] if spec.origin else spec.submodule_search_locations or ())
    )


def store(bundle: bytes, add_constant: Callable[[bytes], bytes]) -> bytes:
    """Returns the id of a constant that lists the bundle's parts."""
    starts = range(0, len(bundle), _PART_BYTES)
    return add_constant(pickle.dumps([add_constant(bundle[start : start + _PART_BYTES]) for start in starts]))


class Packer:
    """Keeps one executor's bundle up to date with what this program has imported. It reads a module again only after a reload."""

    def __init__(self) -> None:
        self._sources: dict[str, Source] = {}
        # The spec that each of those had here when it was read. A reload makes a new one.
        self._specs: dict[str, ModuleSpec | None] = {}
        self._seen: set[str] = set()
        self._missing: set[str] = set()
        self._scanned: weakref.WeakSet[CodeType] = weakref.WeakSet()
        # The modules that had those specs at the last look, and their globals.
        self._modules: list[object] = []
        self._spaces: list[dict[str, Any]] = []
        self._state: object = None
        self._listings: dict[str, Listing] = {}
        self._bundle = b""
        self._lock = threading.RLock()

    def bundle(self, function: object) -> bytes:
        """It is the same object for as long as nothing has changed, and empty if there are no such modules."""
        if importer.is_installed:
            return importer.bundle
        with self._lock:
            names = self._reloaded() if self._specs else []
            has_changed = bool(names)
            for name in names:
                del self._specs[name], self._sources[name]
                self._listings.pop(name, None)
                self._seen.discard(name)
            if self._state != (state := (len(sys.modules), *sys.path)) or has_changed:
                # What could not be found before may be there now.
                self._seen -= self._missing
                self._state, self._missing = state, set()
                self._scanned.clear()
                names += [*sys.modules.copy(), *_imports_of_script()]
            if type(code := getattr(function, "__code__", None)) is CodeType and code not in self._scanned:
                self._scanned.add(code)
                names += imports(code, None)
            if self._add(names) or has_changed:
                pickled = pickle.dumps(self._sources, 5) + pickle.dumps(self._listings, 5)
                self._bundle = zlib.compress(pickled, 1) if self._sources else b""
            return self._bundle

    def _reloaded(self) -> list[str]:
        """Every call pays for this, and a program may have hundreds of modules. So its loops are in C."""
        modules = [*map(sys.modules.get, self._specs)]
        if len(modules) != len(self._modules) or any(map(operator.is_not, modules, self._modules)):
            self._modules, self._spaces = [*modules], [*map(_globals_of, modules)]
        now = map(dict.get, self._spaces, itertools.repeat("__spec__"))
        return [*itertools.compress(self._specs, map(operator.is_not, now, self._specs.values()))]

    def _add(self, names: list[str]) -> bool:
        """Reads those that are the program's own, with all that they import. Returns whether any was."""
        has_added = False
        while names:
            if (name := names.pop()) in self._seen or name in ("", "__main__"):
                continue
            parent = name.rpartition(".")[0]
            if parent not in ("", "__main__") and parent not in self._seen:
                names += name, parent
                continue
            self._seen.add(name)
            if parent and parent not in self._sources:
                self._missing.update([name] if parent in self._missing else [])
                continue
            if not (spec := _spec_of(name) or self._find(name, parent)):
                self._missing.add(name)
            if not spec or spec.name != name or not _is_own(spec):
                continue
            if (text := _read(spec.origin) if spec.origin else b"") is not None:
                folders = spec.submodule_search_locations
                self._sources[name] = spec.origin, text, None if folders is None else list(folders)
                self._specs[name], has_added = _spec_of(name), True
                names += (its_own := list(imports_of_source(text, spec.parent)))
                if (listing := _listing(self._sources[name][2])) is not None:
                    self._listings[name] = listing
                if "pkgutil" in its_own:
                    # It may import whatever its package holds.
                    names += [f"{spec.parent}.{it}" for it, _ in self._listings.get(spec.parent or "", ())]
        return has_added

    def _find(self, name: str, parent: str) -> ModuleSpec | None:
        if not parent:
            return None if name in sys.modules else importlib.util.find_spec(name)
        try:
            return PathFinder.find_spec(name, self._sources[parent][2] or [])
        except KeyError:
            # It is a namespace package, which Python describes only once its parent is imported.
            spec, part = ModuleSpec(name, None), name.rpartition(".")[2]
            spec.submodule_search_locations = [f"{it}/{part}" for it in self._sources[parent][2] or []]
            return spec


def _listing(folders: list[str] | None) -> Listing | None:
    return None if folders is None else [(it.name, it.ispkg) for it in pkgutil.iter_modules(folders)]


def _read(file: str) -> bytes | None:
    if not os.path.isfile(file) or not os.access(file, os.R_OK):
        return None
    with open(file, "rb") as opened:
        return opened.read()


@functools.cache
def _imports_of_script() -> list[str]:
    main = sys.modules.get("__main__")
    text = _read(getattr(main, "__file__", None) or "")
    return list(imports_of_source(text or b"", getattr(main, "__package__", None)))


def imports_of_source(text: bytes, package: str | None) -> Iterable[str]:
    try:
        return imports(compile(text, "", "exec", dont_inherit=True), package)
    except (SyntaxError, ValueError):
        return ()


class _Loader(importlib.abc.SourceLoader):
    def __init__(self, file: str, text: bytes) -> None:
        self._file, self._text = file, text

    def get_filename(self, fullname: str) -> str:
        return self._file

    def get_data(self, path: str) -> bytes:
        if path == self._file:
            return self._text
        with open(path, "rb") as file:
            return file.read()


class _Folder:
    """The finder for a folder of an own package. `pkgutil` lists the submitter's modules, whatever the worker has there."""

    def __init__(self, folder: str, package: str) -> None:
        self.path, self._package = folder, package
        self._local = FileFinder(
            folder,
            (ExtensionFileLoader, EXTENSION_SUFFIXES),
            (SourceFileLoader, SOURCE_SUFFIXES),
            (SourcelessFileLoader, BYTECODE_SUFFIXES),
        )
        self.invalidate_caches = self._local.invalidate_caches

    def find_spec(self, fullname: str, target: Any = None) -> ModuleSpec | None:
        """Those who list a package may ask for its modules here, by their short names too."""
        found = self._local.find_spec(fullname, target)
        source = importer.sources.get(f"{self._package}.{fullname.rpartition('.')[2]}")
        return found or (_spec_for(fullname, *source) if source and source[0] else None)

    def iter_modules(self, prefix: str = "") -> Listing:
        return [(prefix + name, is_package) for name, is_package in importer.listings.get(self._package, ())]


def _spec_for(name: str, file: str | None, text: bytes, folders: list[str] | None) -> ModuleSpec:
    spec = ModuleSpec(name, _Loader(file, text) if file else None, origin=file)
    spec.submodule_search_locations, spec.has_location = folders and list(folders), file is not None
    return spec


class _Importer(importlib.abc.MetaPathFinder):
    """An interpreter's side. The worker's own file serves instead if it has the same source."""

    def __init__(self) -> None:
        self.is_installed, self.id, self.bundle = False, b"", b""
        self.sources: dict[str, Source] = {}
        self.listings: dict[str, Listing] = {}
        self._imported: dict[str, Source] = {}

    def install(self) -> None:
        self.is_installed = True
        sys.meta_path.insert(sys.meta_path.index(PathFinder), self)

    def use(self, id: bytes, fetch: Callable[[bytes], bytes]) -> None:
        """If the task's bundle differs in a module that is imported, all are imported anew."""
        if id == self.id:
            return
        self.id, self.bundle = id, b"".join(map(fetch, pickle.loads(fetch(id)))) if id else b""
        parts = io.BytesIO(pickled := zlib.decompress(self.bundle) if id else b"")
        self.sources = pickle.load(parts) if pickled else {}
        # Bundles outlive releases, and the older ones have no listings.
        self.listings = pickle.load(parts) if parts.tell() < len(pickled) else {}
        if any(self.sources.get(name) != source for name, source in self._imported.items()):
            for name in self._imported:
                sys.modules.pop(name, None)
            self._imported.clear()

    def find_spec(self, fullname: str, path: Any = None, target: object = None) -> ModuleSpec | None:
        if (source := self.sources.get(fullname)) is None:
            return None
        self._imported[fullname] = source
        spec = self._choose(fullname, PathFinder.find_spec(fullname, path), source)
        if fullname in self.listings and isinstance(spec.submodule_search_locations, list):
            for folder in spec.submodule_search_locations:
                sys.path_importer_cache[folder] = _Folder(folder, fullname)
        return spec

    def _choose(self, name: str, found: ModuleSpec | None, source: Source) -> ModuleSpec:
        file, text, folders = source
        if found and (_read(found.origin) == text if found.origin else file is None):
            return found
        if (
            found
            and found.origin
            and file
            and (found.submodule_search_locations is None) == (folders is None)
        ):
            # Data and compiled modules can only be the worker's.
            file, folders = found.origin, found.submodule_search_locations
        return _spec_for(name, file, text, folders)


importer = _Importer()
