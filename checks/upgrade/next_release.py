#!/usr/bin/env python3
"""Writes the source of a made-up next release into a folder: `next_release.py FOLDER`.

Its format has two more columns, which its procedures fill. A call, an answer and all frames between stores gain a field.
"""

import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FORMAT = "crates/db/wire/src/format.rs"


def additions(version: int) -> list[tuple[str, str, str]]:
    """Each is a file, some text in it, and what to put after that text."""
    since, has = f'#[serde(with = "tablestack_wire::Since::<{version}>")]', f"has::<{version}>()"
    own, service = since.replace("tablestack_wire", "crate"), since.replace("wire", "protocol")
    return [
        (
            "db/engine/src/system.rs",
            "pub(crate) all_ticks: u64,",
            f'#[doc = "New."] #[since({version})] pub(crate) new_entries: u64,',
        ),
        (
            "db/engine/src/database/entry.rs",
            "invariant::take_reports();",
            f"self.txn.system.new_entries += u64::from(header.format.{has});",
        ),
        ("os/mail/src/tables.rs", "pub struct Mailbox {", f'#[doc = "New."] {service} pub postage: u64,'),
        ("os/mail/src/tables.rs", "Tree<Name, Mailbox", ", 36"),
        ("os/protocol/src/mail.rs", "pub struct SendMail {", f"{own} pub postage: u64,"),
        ("client/src/mail.rs", "= SendMail {", "postage: 7,"),
        (
            "os/mail/src/procedures.rs",
            "seq: 0, body })",
            f".postage += if txn.format().{has} {{ self.postage }} else {{ 0 }}",
        ),
        ("db/wire/src/cluster.rs", "pub struct StoreStatus {", f"{own} pub new: u64,"),
        ("db/store/src/sockets/clients.rs", "outdated: crate::outdated::credentials(),", "new: 300,"),
        ("testing/sim-core/src/world/store.rs", "let status = StoreStatus {", "new: 300,"),
        ("db/replica/src/peer.rs", "pub struct Heading {", f"{since} pub new: u64,"),
        ("db/replica/src/context.rs", "  Heading {", "new: 300,"),
    ]


def main(folder: Path) -> None:
    names = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True).split("\0")
    files = {name: (ROOT / name).read_bytes() for name in names if (ROOT / name).is_file()}
    version = int(re.findall(rb"FORMAT_VERSION: u8 = (\d+)", files[FORMAT])[0]) + 1
    files[FORMAT] = re.sub(rb"(FORMAT_VERSION: u8 =) \d+", rb"\1 %d" % version, files[FORMAT])
    for path, anchor, addition in additions(version):
        name = f"crates/{path}"
        if anchor.encode() not in files[name]:
            sys.exit(f"{name} no longer has `{anchor}`; bring this script up to date")
        files[name] = files[name].replace(anchor.encode(), f"{anchor} {addition}".encode(), 1)
    for stale in [
        path for path in folder.glob("crates/**/*.rs") if str(path.relative_to(folder)) not in files
    ]:
        stale.unlink()
    for name, content in files.items():
        copy = folder / name
        # A file that is left alone need not be compiled again.
        if not copy.exists() or copy.read_bytes() != content:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(content)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
