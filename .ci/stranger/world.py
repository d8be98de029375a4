"""The real programs. This process is alone in its namespaces, and all that it starts ends with it."""

import asyncio
import os
import re
import signal
import subprocess
import time
from pathlib import Path

SKIDLINE = os.environ["SKIDLINE"]
OUT = Path(os.environ.get("OUT", "."))
LINK, TICKET, FOLLOW = r"http\S+#race=\S+(?=\n)", r"skid1\w+(?=\n)", r"http\S+#follow=\S+(?=\n)"


def network():
    assert os.getpid() == 1, "run this by .ci/strangers"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    (OUT / "page").mkdir()
    (OUT / "page/index.html").touch()


async def until(what, test, seconds=60):
    """Waits for something that must happen. The limit only turns a hang into a failure."""
    deadline = time.monotonic() + seconds
    while not (answer := test()):
        assert time.monotonic() < deadline, f"it never came about that {what}"
        await asyncio.sleep(0.02)
    return answer


def processes(word):
    """The ids of those that have `word` among their arguments."""
    found = []
    for arguments in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if word.encode() in arguments.read_bytes().split(b"\0"):
                found.append(int(arguments.parent.name))
        except OSError:
            pass
    return found


class Program(subprocess.Popen):
    """Its output is in NAME.log."""

    def __init__(self, name, *words, stdin=subprocess.PIPE, **more):
        self.name, self.log = name, OUT / f"{name}.log"
        with self.log.open("w") as log:
            super().__init__([*map(str, words)], stdin=stdin, stdout=log, stderr=log, **more)

    def text(self):
        return self.log.read_text(errors="replace")

    async def says(self, pattern):
        def has_said():
            has_ended = self.poll() is not None
            found = re.search(pattern, self.text())
            assert found or not has_ended, f"{self.name} has ended without saying {pattern}"
            return found

        return (await until(f"{self.name} said {pattern}", has_said)).group(0)

    def press_enter(self):
        self.stdin.write(b"\n")
        self.stdin.flush()

    def freeze(self) -> None:
        """Returns once every thread has stopped, so that its files no longer change."""
        self.send_signal(signal.SIGSTOP)
        os.waitpid(self.pid, os.WUNTRACED)

    def crash(self):
        self.kill()
        self.wait()


def player(name, *words, data=None, called=None, is_fitted=False):
    """`name` is its log's. With the `data` of an earlier process it is that player again, unless it is `called` something else."""
    # A fitted input delay would depend on how busy this machine is.
    if words[0] == "host" and not is_fitted and "--input-delay" not in str(words):
        words += ("--input-delay=6",)
    return Program(name, SKIDLINE, *words, "--headless", "--name", called or data or name, "--data", OUT / (data or name))


def host(*flags, **more):
    """With a server of its own, and no relay."""
    return player("host", "host", "--no-relay", "--listen=127.0.0.1:0", "--page", OUT / "page", *flags, **more)


async def serve(**more):
    server = Program("serve", SKIDLINE, "serve", "--listen=127.0.0.1:0", "--page", OUT / "page", **more)
    return await server.says(r"http\S+(?=\n)")
