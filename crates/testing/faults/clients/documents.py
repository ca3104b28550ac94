"""Makes calls on shared files, through a mount or through fsspec: one line of JSON in, and one out.

It is a process of its own because a fork closes copies of descriptors, which a mount takes for a save.
A file is a list of paragraphs. Each begins with its number, from which the rest of its bytes follow.

    documents.py mount FOLDER
    documents.py fsspec
"""

import contextlib
import errno
import hashlib
import json
import os
import sys
import time


def paragraph(number):
    length = 600_000 if number % 101 == 0 else 35_000 if number % 11 == 0 else 10
    return f"{number} {hashlib.shake_128(str(number).encode()).hexdigest(length)}\n".encode()


def numbers_in(content):
    numbers = [int(line.split()[0]) for line in content.splitlines()]
    if content != b"".join(map(paragraph, numbers)):
        raise ValueError(f"other bytes than were written: {len(content)} of them, in {numbers}")
    return numbers


class Mount:
    def __init__(self, folder):
        self.folder = folder
        self.file = None

    def call(self, path, change):
        path = self.folder + path
        if change is None:
            self.open(path, os.O_RDONLY)
            return self.read()
        number, seen = change["paragraph"], []
        if change["how"] == "Replace":
            self.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        elif change["how"] == "Append":
            self.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        elif change["how"] == "Edit":
            self.open(path, os.O_RDWR | os.O_CREAT)
            seen = self.read()
        else:
            self.open(f"{path}.{number}", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        # In two writes, so that a save between them would show.
        os.write(self.file, paragraph(number)[:9])
        os.write(self.file, paragraph(number)[9:])
        if change["how"] == "RenameOver":
            os.rename(f"{path}.{number}", path)
        elif number % 2:
            os.fsync(self.file)
        else:
            self.close()
        return seen

    def open(self, path, flags):
        self.file = os.open(path, flags)

    def read(self):
        return numbers_in(b"".join(iter(lambda: os.read(self.file, 1 << 17), b"")))

    def close(self, after=0.0):
        file, self.file = self.file, None
        if file is not None:
            time.sleep(after)
            os.close(file)

    def explain(self, error):
        return "Unknown" if getattr(error, "errno", None) == errno.EIO else None


class Fsspec:
    def __init__(self):
        import tablestack

        self.errors = tablestack
        self.files = tablestack.Client("access.toml").files

    def call(self, path, change):
        with self.files.open(path, "wb" if change else "rb") as file:
            if change is None:
                return numbers_in(file.read())
            file.write(paragraph(change["paragraph"]))
        return []

    def close(self, after):
        pass

    def explain(self, error):
        if "deleted or replaced while it was being read" in str(error):
            return {"Refused": "FileChanged"}
        if isinstance(error, self.errors.OutcomeUnknown):
            return "Unknown"
        return "Unavailable" if isinstance(error, self.errors.Unavailable) else None


def answer(door, path, change):
    try:
        return {"Done": door.call(path, change)}
    except Exception as error:
        if isinstance(error, FileNotFoundError) and change is None:
            return {"Refused": "NotFound"}
        if getattr(error, "errno", None) == errno.ESTALE:
            return {"Refused": "FileChanged"}
        return door.explain(error) or {"Broken": repr(error)}


if __name__ == "__main__":
    door = Mount(sys.argv[2]) if sys.argv[1] == "mount" else Fsspec()
    for line in sys.stdin:
        print(json.dumps(answer(door, **json.loads(line))), flush=True)
        # Only after the answer, so that it cannot make up for an fsync or a rename that saved nothing.
        with contextlib.suppress(OSError):
            door.close(after=0.02)
