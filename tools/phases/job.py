"""Which host does what. Every host has the same folder, with this and the keys."""

import ipaddress
import json
import re
import secrets
import subprocess
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
PORTS = {"database": 5432, "copy": 8420, "proxy": 8443, "introducer": 8430, "relay": 3478}
ROLES = ("database", "copy", "proxy", "load", "relay", "home")


@dataclass(frozen=True)
class Host:
    role: str
    name: str
    region: str = ""
    line: str = ""
    """Any word for a home's kind of line."""

    @property
    def at(self) -> str:
        return f"{self.name}:{PORTS[self.role]}"

    @staticmethod
    def parse(role: str, word: str) -> "Host":
        parts = word.split(",")
        fewest, most = {"relay": (2, 2), "home": (2, 3)}.get(role, (1, 1))
        if not fewest <= len(parts) <= most or not all(re.fullmatch(r"[\w.-]+", it) for it in parts):
            raise SystemExit(f"--{role} {word}: it must be like {','.join(['HOST', 'REGION', 'LINE'][:most])}")
        return Host(role, *parts)


@dataclass(frozen=True)
class Job:
    folder: Path
    hosts: list[Host]
    seconds: int
    league_key: str
    relay_secret: str

    def all(self, role: str) -> list[Host]:
        return [it for it in self.hosts if it.role == role]

    def list_of(self, role: str) -> str:
        return ",".join(it.at for it in self.all(role))

    def host(self, name: str) -> Host:
        for it in self.hosts:
            if it.name == name:
                return it
        raise SystemExit(f"{self.folder} has no host {name}")

    def number(self, host: Host) -> int:
        """Among those of its role."""
        return self.all(host.role).index(host)

    def prefix(self, home: Host) -> str:
        """Of its players' names, which a call cuts short."""
        return f"h{self.number(home)}-"

    def proxy_for(self, host: Host) -> Host:
        proxies = self.all("proxy")
        return proxies[self.number(host) % len(proxies)]

    @staticmethod
    def read(folder: Path) -> "Job":
        if not (folder / "job.json").is_file():
            raise SystemExit(f"{folder} is not from `plan`")
        fields = json.loads((folder / "job.json").read_text())
        return Job(**fields | {"folder": folder.resolve(), "hosts": [Host(**it) for it in fields["hosts"]]})


def alternative_name(host: Host) -> str:
    with suppress(ValueError):
        return f"IP:{ipaddress.ip_address(host.name)}"
    return f"DNS:{host.name}"


def plan(folder: Path, hosts: list[Host], seconds: int, programs: Path) -> Job:
    if len({it.name for it in hosts}) < len(hosts):
        raise SystemExit("a host may be named only once")
    if sum(it.role == "database" for it in hosts) != 3:
        raise SystemExit("there must be three databases: a primary and two standbys")
    if folder.exists():
        raise SystemExit(f"{folder} exists already")
    folder.mkdir(parents=True)
    said = subprocess.check_output([programs / "skidline", "keygen", folder / "league.key"], text=True)
    names = ",".join(alternative_name(it) for it in hosts if it.role == "proxy")
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=league -keyout - -out -"
    extensions = ["-addext", f"subjectAltName={names}", "-addext", "basicConstraints=CA:FALSE"]
    pem = subprocess.run([*request.split(), *extensions], check=True, capture_output=True, text=True).stdout
    key, begin, certificate = pem.partition("-----BEGIN CERTIFICATE")
    (folder / "proxy.pem").write_text(begin + certificate + key)
    subprocess.check_call(["cc", "-O2", "-shared", "-fPIC", "-o", folder / "meter.so", HERE / "meter.c"])
    job = Job(folder.resolve(), hosts, seconds, re.findall("[0-9a-f]{64}", said)[0], secrets.token_hex(16))
    (folder / "job.json").write_text(json.dumps(asdict(job) | {"folder": ""}, indent=1))
    return job
