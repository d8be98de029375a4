"""Whether this machine can run its parts, and whether they answer."""

import errno
import os
import shutil
import signal
import socket
import ssl
import time
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path

from settings import Part, Problem

# Each program, with its package in Debian.
EVERY_MACHINE = {"supervisord": "supervisor", "openssl": "openssl", "setpriv": "util-linux"}
PROGRAMS = {
    "etcd": {"etcd": "etcd-server", "etcdctl": "etcd-client"},
    "database": {"patroni": "patroni python3-etcd", "postgres": "postgresql"},
    "relay": {"turnserver": "coturn"},
    "proxy": {"haproxy": "haproxy"},
    "prober": {"prometheus-blackbox-exporter": "prometheus-blackbox-exporter"},
    "alertmanager": {"prometheus-alertmanager": "prometheus-alertmanager"},
    "prometheus": {"prometheus": "prometheus"},
}
READY_AT = {
    "database": "/read-only-sync",
    "league": "/health",
    "proxy": "/health",
    "alertmanager": "/-/ready",
    "prometheus": "/-/ready",
}


def search_path() -> str:
    """Debian keeps PostgreSQL's servers off every path, and HAProxy off a user's."""
    postgres = sorted(map(str, Path("/usr/lib/postgresql").glob("*/bin")), reverse=True)
    return os.pathsep.join([os.environ.get("PATH", os.defpath), "/usr/sbin", *postgres])


def demand_programs(parts: list[Part]) -> None:
    needed = EVERY_MACHINE | {name: it for part in parts for name, it in PROGRAMS.get(part.kind, {}).items()}
    missing = {name: package for name, package in needed.items() if not shutil.which(name)}
    if missing:
        raise Problem(
            f"these programs are missing: {', '.join(missing)}. "
            f"On Debian: apt-get install --no-install-recommends {' '.join(missing.values())}"
        )


def demand_ports(parts: list[Part]) -> None:
    wanted = [(part, port, socket.SOCK_STREAM) for part in parts for port in part.ports]
    wanted += [(part, part.port, socket.SOCK_DGRAM) for part in parts if part.kind == "relay"]
    with ExitStack() as held:
        for part, port, kind in wanted:
            trial = held.enter_context(socket.socket(socket.AF_INET6 if ":" in part.address else socket.AF_INET, kind))
            trial.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, kind == socket.SOCK_STREAM)
            try:
                trial.bind((part.address, port))
                if kind == socket.SOCK_STREAM:
                    trial.listen()
            except OSError as error:
                why = {
                    errno.EADDRINUSE: "that port is taken. Stop what has it, or give another in settings.toml",
                    errno.EADDRNOTAVAIL: "this machine does not have that address. Name the parts that run here",
                    errno.EACCES: "only root may use so low a port",
                }.get(error.errno or 0, error.strerror)
                raise Problem(f"{part.name} can't listen on {part.at(port)}: {why}") from None


def is_ready(part: Part) -> bool:
    port = part.patroni_port or part.port
    connection = HTTPConnection(part.address, port, timeout=2)
    if part.kind == "proxy":
        # Its certificate is for its public name, and nothing but the status is read.
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        connection = HTTPSConnection(part.address, port, timeout=2, context=context)
    try:
        with closing(connection):
            connection.connect()
            if part.kind not in READY_AT:
                return True
            connection.request("GET", READY_AT[part.kind])
            return connection.getresponse().status == 200
    except (OSError, HTTPException):
        return False


def stop_orphan(data: Path) -> None:
    """PostgreSQL is no child of Supervisor's, and outlives a Patroni that was killed, or had not quite started."""
    with suppress(OSError, ValueError):
        pid = int((data / "postmaster.pid").read_text().partition("\n")[0])
        while data.samefile(f"/proc/{pid}/cwd"):
            os.kill(pid, signal.SIGINT)
            time.sleep(0.2)
