"""A machine's folder: its settings and secrets, which last, and `run`, which each start makes from them."""

import fcntl
import ipaddress
import os
import pwd
import secrets
import shlex
import shutil
import subprocess
from pathlib import Path

import jinja2
from settings import FEWEST, KINDS, Part, Problem, Settings, read_settings

DEPLOY = Path(__file__).resolve().parent.parent
# When root starts the parts, they run as this account, which can write only to `data`.
ACCOUNT = "skidline"
PASSWORDS = ("postgres", "replicator", "league", "patroni", "relay")
NEW_KEY = ("-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes")


def call(*words: str | Path, env: dict[str, str] | None = None) -> str:
    done = subprocess.run(words, capture_output=True, text=True, env=env, check=False)
    if done.returncode:
        raise Problem(f"{Path(words[0]).name} has failed: {done.stderr.strip()}")
    return done.stdout


def demand_skidline(skidline: Path) -> list[Path]:
    programs = [skidline.with_name(it) for it in ("skidline", "skidline-league", "skidline-online")]
    for program in (it for it in programs if not it.is_file()):
        raise Problem(f"there is no {program}. `cargo build --release` makes it, or give --skidline")
    return programs


def account() -> pwd.struct_passwd | None:
    if os.geteuid() != 0:
        return None
    try:
        return pwd.getpwnam(ACCOUNT)
    except KeyError:
        call("useradd", "--system", "--user-group", "--home-dir=/nonexistent", "--shell=/usr/sbin/nologin", ACCOUNT)
        return pwd.getpwnam(ACCOUNT)


class Folder:
    def __init__(self, path: Path) -> None:
        self.path = path.resolve()
        self.secrets, self.run, self.data, self.logs = (self.path / it for it in ("secrets", "run", "data", "logs"))
        self.settings_file = self.path / "settings.toml"
        # While it is there the league may be given an empty database. Later that would deny all that it has confirmed.
        self.unfounded = self.path / "unfounded"
        # It is written into six formats, and a socket's path may not be long.
        if not all(it.isalnum() or it in "/._-" for it in str(self.path)) or len(bytes(self.path)) > 80:
            raise Problem(f"the folder's path must be up to 80 letters, digits and / . _ -, unlike {self.path}")
        if self.path.exists() and self.path.stat().st_uid != os.geteuid():
            raise Problem(f"{self.path} belongs to another user, and only its owner can run it")

    def settings(self) -> Settings:
        if not self.settings_file.exists():
            raise Problem(f"there is no {self.settings_file}. Give the league's --folder")
        return read_settings(self.settings_file)

    def lock(self, wait: bool = False) -> int:
        """It holds until the last process with this descriptor has ended."""
        self.path.mkdir(parents=True, exist_ok=True)
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if wait else fcntl.LOCK_NB))
        except BlockingIOError:
            raise Problem(f"{self.path} is running already") from None
        return descriptor

    def create(self, skidline: Path) -> None:
        """The secrets appear last and all at once, so a first start that is killed can be repeated."""
        if self.data.exists():
            raise Problem(f"{self.path} has data but no secrets. Restore those, since new ones would not open it")
        if {it.name for it in self.path.iterdir()} - {"settings.toml", "secrets.new", "unfounded", "lost+found"}:
            raise Problem(f"{self.path} has other files in it. A new league needs a folder of its own")
        demand_skidline(skidline)
        if not self.settings_file.exists():
            shutil.copyfile(DEPLOY / "settings.toml", self.settings_file)
        new = self.path / "secrets.new"
        shutil.rmtree(new, ignore_errors=True)
        new.mkdir()
        for name in PASSWORDS:
            (new / f"{name}.password").write_text(secrets.token_hex(32))
        call(skidline, "keygen", new / "league.key")
        call(
            *("openssl", "req", "-x509", *NEW_KEY, "-days", "7300", "-subj", "/CN=Skidline league authority"),
            *("-addext", "keyUsage=critical,keyCertSign", "-keyout", new / "authority.key"),
            *("-out", new / "authority.pem"),
        )
        self.unfounded.touch()
        call("sync", *new.iterdir(), new, self.settings_file, self.path)
        new.rename(self.secrets)
        call("sync", self.path, self.path.parent)

    def password(self, name: str) -> str:
        return (self.secrets / f"{name}.password").read_text().strip()

    def database_url(self, settings: Settings) -> str:
        hosts = ",".join(it.at() for it in settings.all("database"))
        return f"postgres://league:{self.password('league')}@{hosts}/league"

    def prepare(self, settings: Settings, parts: list[Part], skidline: Path) -> None:
        owner, kinds = account(), {it.kind for it in parts}
        shutil.rmtree(self.run, ignore_errors=True)
        for path in (self.run, self.logs, self.data, *(self.data / it.slug for it in parts)):
            path.mkdir(exist_ok=True)
        self.path.chmod(0o700)
        self.secrets.chmod(0o700)
        self.certify(settings, kinds)
        if kinds & {"league", "introducer"} or self.unfounded.exists():
            self.install(skidline)
        if "league" in kinds or self.unfounded.exists():
            shutil.copyfile(self.secrets / "league.key", self.run / "league.key")
        self.render(settings, parts, owner)
        if owner:
            for path in (self.path, self.data, self.run, *self.run.rglob("*")):
                os.chown(path, 0, owner.pw_gid)
                path.chmod(0o750 if path.stat().st_mode & 0o100 else 0o640)
            for part in parts:
                os.chown(self.data / part.slug, owner.pw_uid, owner.pw_gid)

    def install(self, skidline: Path) -> None:
        """A copy, so that no build changes what a part restarts as, and the account needs no way into anyone's home."""
        for program in demand_skidline(skidline):
            shutil.copy(program, self.run)
        pages = [it / "page" for it in skidline.parents[:2] if (it / "page/index.html").exists()]
        if pages:
            shutil.copytree(pages[0], self.run / "page")

    def certify(self, settings: Settings, kinds: set[str]) -> None:
        shutil.copyfile(self.secrets / "authority.pem", self.run / "authority.pem")
        if kinds & {"etcd", "database", "prometheus"}:
            self.issue("inner", [it.address for it in settings.all("etcd")], "serverAuth,clientAuth")
        if kinds & {"proxy", "relay"} and settings.certificate:
            shutil.copyfile(self.path / settings.certificate, self.run / "public.pem")
            shutil.copyfile(self.path / settings.certificate_key, self.run / "public.pem.key")
        elif kinds & {"proxy", "relay"}:
            self.issue("public", [it.host for it in settings.parts if it.host], "serverAuth")

    def issue(self, name: str, hosts: list[str], uses: str) -> None:
        def entry(host: str) -> str:
            try:
                return f"IP:{ipaddress.ip_address(host)}"
            except ValueError:
                return f"DNS:{host}"

        call(
            *("openssl", "req", "-x509", *NEW_KEY, "-days", "3650", "-subj", f"/O=Skidline league {name}"),
            *("-CA", self.secrets / "authority.pem", "-CAkey", self.secrets / "authority.key"),
            *("-addext", "basicConstraints=CA:FALSE", "-addext", f"extendedKeyUsage={uses}"),
            *("-addext", f"subjectAltName={','.join(sorted(set(map(entry, hosts))))}"),
            *("-keyout", self.run / f"{name}.pem.key", "-out", self.run / f"{name}.pem"),
        )

    def render(self, settings: Settings, parts: list[Part], owner: pwd.struct_passwd | None) -> None:
        templates = jinja2.Environment(
            loader=jinja2.FileSystemLoader([DEPLOY / "templates", DEPLOY.parent / "crates/webrtc"]),
            undefined=jinja2.StrictUndefined,
            trim_blocks=True,
            lstrip_blocks=True,
            keep_trailing_newline=True,
        )
        # Supervisor expands a percent sign, and takes a semicolon or hash after a space for a comment.
        templates.filters["word"] = lambda it: shlex.quote(it).replace("%", "%%").replace(" ", " ''")
        names = {kind: settings.all(kind) if kind in FEWEST else settings.all(kind)[0] for kind in KINDS}
        templates.globals.update(names, settings=settings, folder=self, run=self.run, parts=parts, account=owner)
        (self.run / "supervisord.conf").write_text(templates.get_template("supervisord.conf").render())
        for part in parts:
            for source in (DEPLOY / "templates").glob(f"{part.kind}.*"):
                text = templates.get_template(source.name).render(part=part)
                (self.run / f"{part.slug}{source.suffix}").write_text(text)
        for name in ("alerts.yml", "catch_up.py", "pg_rewind"):
            shutil.copy(DEPLOY / name, self.run)
