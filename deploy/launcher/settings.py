"""The parts of a league, as settings.toml places them."""

import ipaddress
import re
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# In the order in which they start, each with what it needs besides an address and a port.
KINDS = {
    "etcd": {"peer_port"},
    "database": {"patroni_port"},
    "relay": {"host", "tls_port"},
    "introducer": set(),
    "league": set(),
    "proxy": {"host"},
    "prober": set(),
    "alertmanager": set(),
    "prometheus": set(),
}
# The kinds of which there are several, and how few will work.
FEWEST = {"etcd": 1, "database": 2, "relay": 1, "introducer": 1, "league": 1}


class Problem(Exception):
    """Something that the operator has to put right."""


def with_port(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


@dataclass(frozen=True)
class Part:
    kind: str
    label: str
    address: str
    port: int
    host: str = ""
    public_address: str = ""
    place: str = ""
    peer_port: int = 0
    patroni_port: int = 0
    tls_port: int = 0

    @property
    def name(self) -> str:
        """As Supervisor has it."""
        return f"{self.kind}:{self.label}" if self.label else self.kind

    @property
    def slug(self) -> str:
        return self.name.replace(":", "-")

    @property
    def ports(self) -> list[int]:
        return [it for it in (self.port, self.peer_port, self.patroni_port, self.tls_port) if it]

    @property
    def is_on_loopback(self) -> bool:
        return ipaddress.ip_address(self.address).is_loopback

    def at(self, port: int = 0) -> str:
        return with_port(self.address, port or self.port)

    def public(self, port: int = 0) -> str:
        return with_port(self.host, port or self.port)


@dataclass(frozen=True)
class Settings:
    parts: list[Part]
    league_flags: list[str]
    certificate: str = ""
    certificate_key: str = ""
    webhook: str = ""

    def all(self, kind: str) -> list[Part]:
        return [it for it in self.parts if it.kind == kind]

    def named(self, names: list[str]) -> list[Part]:
        """A kind stands for all its parts, and no name for everything."""
        for name in set(names) - KINDS.keys() - {it.name for it in self.parts}:
            raise Problem(f"there is no part {name}. There are: {' '.join(it.name for it in self.parts)}")
        return [it for it in self.parts if not names or {it.name, it.kind} & set(names)]


def read_settings(path: Path) -> Settings:
    try:
        table = tomllib.loads(path.read_text())
        parts = [part for kind in KINDS for part in parts_of(kind, table.pop(kind, None))]
        flags = table.pop("league_flags", [])
        if not isinstance(flags, list):
            raise Problem("league_flags must be a list")
        for key, value in table.items():
            if key not in ("certificate", "certificate_key", "webhook"):
                raise Problem(f"there is no setting {key}")
            if not isinstance(value, str):
                raise Problem(f"{key} must be in quotes")
        if ("certificate" in table) != ("certificate_key" in table):
            raise Problem("give both certificate and certificate_key, or neither")
        places = [part.at(port) for part in parts for port in part.ports if not part.host]
        for place in (it for it in places if places.count(it) > 1):
            raise Problem(f"two parts have {place}")
        return Settings(parts, [str(it) for it in flags], **table)
    except (Problem, ValueError) as why:
        raise Problem(f"{path}: {why}") from None


def parts_of(kind: str, table: Any) -> list[Part]:
    if not isinstance(table, dict):
        raise Problem(f"it lacks [{kind}]")
    if kind not in FEWEST:
        return [part_of(kind, "", table)]
    if len(table) < FEWEST[kind]:
        raise Problem(f"[{kind}] needs at least {FEWEST[kind]}")
    for label in (it for it in table if not re.fullmatch("[a-z0-9]{1,16}", it)):
        raise Problem(f"a name in [{kind}] is up to 16 small letters and digits, and not {label!r}")
    return [part_of(kind, label, fields) for label, fields in table.items()]


def part_of(kind: str, label: str, fields: Any) -> Part:
    needed, name = {"address", "port"} | KINDS[kind], f"{kind} {label}".strip()
    allowed = needed | ({"public_address", "place"} if kind == "relay" else set())
    if not isinstance(fields, dict) or not needed <= fields.keys() <= allowed:
        raise Problem(f"{name} must have just these: {', '.join(sorted(needed))}")
    for key, value in fields.items():
        if key.endswith("port"):
            is_sound = type(value) is int and 0 < value < 65536
        else:
            is_sound = isinstance(value, str) and bool(re.fullmatch("[A-Za-z0-9.:-]+", value))
        if not is_sound:
            raise Problem(f"the {key} of {name} can't be {value!r}")
        if key.endswith("address") and ipaddress.ip_address(value).is_unspecified and kind != "proxy":
            raise Problem(f"the {key} of {name} can't be {value}, since others reach it there")
    part = Part(kind, label, **fields)
    if kind == "introducer" and not part.is_on_loopback:
        raise Problem(f"{name} must be on the proxy's loopback, since it takes few callers from any other address")
    return part
