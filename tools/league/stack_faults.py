"""stack_faults.py SKIDLINE: real bots and a crowd race through deploy/stack while each part is killed. Run it by .ci/stack."""

# mypy: allow-untyped-calls

import asyncio
import json
import re
import shutil
import subprocess
import sys
import time
from contextlib import AsyncExitStack
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from typing import Any

from aiohttp import web

from cases import ROOT, until
from deployed import FLAGS, SEATS, Crowd, Proxy, Stack, say
from rig import Key, Rig, entry, keys

# What docs/operating.md promises, in seconds.
AFTER_A_PROMOTION, TO_AN_ALERT = 10, 120
BAD_BUILD = "karts 0.0.0"


class Pager:
    """The operator's webhook."""

    def __init__(self) -> None:
        self.alerts: list[tuple[float, dict[str, str]]] = []

    async def listen(self) -> str:
        async def hear(request: web.BaseRequest) -> web.Response:
            alerts = (await request.json())["alerts"]
            self.alerts += [(time.time(), it["labels"]) for it in alerts if it["status"] == "firing"]
            return web.Response()

        runner = web.ServerRunner(web.Server(hear))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        return f"http://127.0.0.1:{runner.addresses[0][1]}"

    async def rings(self, since: float, **labels: str) -> None:
        def times() -> list[float]:
            return [at - since for at, its in self.alerts if at > since and labels.items() <= its.items()]

        await until(times, f"no alert says {labels}", TO_AN_ALERT)
        say(f"{labels} came after {times()[0]:.0f} s")
        assert times()[0] < TO_AN_ALERT


class Bots:
    """The real `join`. They hide their addresses, so each race needs the introducer and a relay."""

    def __init__(self, stack: Stack, proxy: Proxy) -> None:
        self.proxy, self.folder = proxy, stack.rig.work / "bots"
        self.folder.mkdir()
        [printed] = re.findall("Players join with: skidline (.*)", stack.log.read_text())
        command = [stack.rig.binary, *printed.split(), "--headless", "--relay-only", "--races=1000"]
        self.processes = []
        for name in map(str, range(SEATS)):
            with (self.folder / f"{name}.log").open("wb") as log:
                own = [f"--name=Bot{name}", f"--data={self.folder / name}"]
                self.processes.append(subprocess.Popen(command + own, stdin=subprocess.DEVNULL, stdout=log, stderr=log))

    async def next_race(self) -> str:
        """The name of the next one that all of them have begun."""

        def begun() -> set[str]:
            pattern = r"result go to \S*/(\w+)\n(?:(?!You have seat).*\n)*?Racing"
            return set.intersection(*({*re.findall(pattern, it.read_text())} for it in self.folder.glob("*.log")))

        before = begun()
        await until(lambda: begun() - before, "the bots begin no race", 150)
        return min(begun() - before)

    async def finish(self, race: str) -> None:
        receipts = f"*/league-*/{race}/result.receipt.json"
        await until(lambda: len([*self.folder.glob(receipts)]) == SEATS, f"a bot has no receipt for {race}")

    def stop(self) -> None:
        assert all(it.poll() is None for it in self.processes), "a bot has given up"
        for process in self.processes:
            process.kill()
            process.wait()

    async def audit(self) -> None:
        files = [*self.folder.glob("*/league-*/*/result.receipt.json")]
        for file in files:
            receipt = self.proxy.opened("receipt", json.loads(file.read_text()))
            page = await self.proxy.read(f"/v1/races/{receipt['race']}")
            assert (page["state"], page["since"]) == ("finished", receipt["since"]), f"lost: {receipt}"
        say(f"so do the bots' {len(files)}")


async def promotion(stack: Stack, crowd: Crowd, fault: str, at: float) -> None:
    await until(lambda: max(stack.promotions(), default=0) > at, f"nobody is promoted after {fault}")
    promoted = min(it for it in stack.promotions() if it > at)
    took = await crowd.normal(promoted)
    say(f"{fault}: a promotion after {promoted - at:.1f} s, and normal service {took:.1f} s after that")
    assert took < AFTER_A_PROMOTION


async def hurt_the_databases(stack: Stack, crowd: Crowd) -> None:
    old, at = await stack.primary(), time.time()
    await stack.do("with", "patronictl", "switchover", "--force", f"--candidate=database-{int(old) % 3 + 1}")
    await promotion(stack, crowd, "a planned switch", at)

    old, at = await stack.primary(), time.time()
    stack.signal(SIGKILL, f"database:{old}/postgres")
    await promotion(stack, crowd, "a crash of the primary", at)

    old, at = await stack.primary(), time.time()
    stack.signal(SIGSTOP, f"database:{old}")
    await promotion(stack, crowd, "a primary that hangs", at)
    stack.signal(SIGCONT, f"database:{old}")

    old, at = await stack.primary(), time.time()
    await stack.cut_power(f"database:{old}", f"etcd:{old}")
    await promotion(stack, crowd, "the loss of the primary's machine", at)
    shutil.rmtree(stack.folder / f"data/database-{old}/postgres")
    shutil.rmtree(stack.folder / f"data/etcd-{old}/member")
    await stack.do("ctl", "start", f"database:{old}", f"etcd:{old}")
    log = stack.folder / f"logs/etcd-{old}.log"
    await until(lambda: "already been bootstrapped" in log.read_text(), "etcd votes with an empty disk")
    await stack.do("replace", f"etcd:{old}")
    await stack.do("with", "etcdctl", "--dial-timeout=90s", "--command-timeout=90s", "endpoint", "health")
    await stack.primary()
    say("it has come back with an empty disk, and caught up")


async def hurt_the_rest(stack: Stack, crowd: Crowd) -> None:
    await stack.cut_power("league:1")
    say(f"without a copy, service is normal after {await crowd.normal():.1f} s")
    await stack.do("ctl", "start", "league:1")
    stack.signal(SIGSTOP, "league:2")
    say(f"while the other hangs, after {await crowd.normal():.1f} s")
    stack.signal(SIGCONT, "league:2")
    for parts in (["proxy", "introducer:1", "introducer:2", "league:2"], ["etcd:1", "etcd:2", "etcd:3"]):
        stack.signal(SIGKILL, *parts)
        say(f"after a kill of {' '.join(parts)}, after {await crowd.normal():.1f} s")


async def release_a_bad_build(stack: Stack, crowd: Crowd, pager: Pager) -> None:
    summary = {"ending": "no_quorum", "frames": 200, "stalled_frames": 100, "desyncs": 1}

    async def play() -> None:
        players = keys(SEATS)
        if race := await crowd.race(players, BAD_BUILD, only_via=players[0].hex):
            errands = {"errands": {"report": {"race": race.id, "summary": summary}}}
            await asyncio.gather(*(crowd.post(it, "/v1/errands", errands) for it in players))

    await stack.do("league", "build", BAD_BUILD)
    names = ("BuildBreaksRaces", "BuildDesyncs", "BuildStalls")
    alerts = asyncio.gather(*(pager.rings(time.time(), alertname=it, build=BAD_BUILD) for it in names))
    while not alerts.done():
        await asyncio.gather(play(), play(), asyncio.sleep(1))
    await alerts
    await stack.do("league", "build", BAD_BUILD, "--close", "Please upgrade.")

    async def is_closed() -> bool:
        return bool((await crowd.proxy.signed(Key(), "POST", "/v1/queue", entry(build=BAD_BUILD)))[0] == 403)

    await until(is_closed, "its queue stays open")


async def keeps_recent_books(proxy: Proxy) -> None:
    """Only an answer that the proxy has kept has an age."""

    async def is_kept(route: str) -> bool:
        async with proxy.http.get(f"{proxy.url}/v1/{route}/{'0' * 16}") as answer:
            return "Age" in answer.headers

    async def is_kept_by_now() -> bool:
        return await is_kept("recent-books") or await is_kept("recent-books")

    await until(is_kept_by_now, "the proxy keeps no answer")
    await asyncio.sleep(2)
    assert not await is_kept("recent-books"), "the proxy keeps it for longer than players allow for"
    assert not await is_kept("books") and not await is_kept("books")


async def keeps_each_room_together(stack: Stack, proxy: Proxy) -> None:
    """Rooms begin while one introducer is down. Their later guests must not be sent to it once it is back."""

    async def probe_gives(status: int) -> bool:
        return bool((await proxy.get("/play/meet/introducer-1"))[0] == status)

    async def enter(rooms: range) -> list[str]:
        """Gives the introducer that each is at."""
        urls = (f"{proxy.url}/play/meet/room-{it}" for it in rooms)
        sockets = [await guests.enter_async_context(proxy.http.ws_connect(it)) for it in urls]
        return [it._response.headers["Skidline-Introducer"] for it in sockets]

    async def callers(introducer: str) -> int:
        """Besides its guests, they are the proxy's check and any connection that it keeps idle."""
        its = f"sport = {stack.settings['introducer'][introducer]['port']}"
        return len((await stack.rig.program("ss", "-Htn", "state", "established", its))[1].splitlines())

    async with AsyncExitStack() as guests:
        await stack.cut_power("introducer:1")
        await until(lambda: probe_gives(503), "the prober is not told")
        await enter(range(24))
        await stack.do("ctl", "start", "introducer:1")
        await until(lambda: probe_gives(400), "the proxy does not find it again")
        assert await enter(range(24)) == ["introducer-2"] * 24 and await callers("2") >= 48, "a room is split"
        share = (await enter(range(24, 56))).count("introducer-1")
        assert 4 < share < 28 and await callers("1") >= share, "new rooms are not shared out"
    say("each room has stayed at one introducer")


async def check_the_queries(stack: Stack) -> None:
    """Each panel and variable has had something to show, with its labels, and no rule names a metric that nobody gives."""

    async def has_data(query: str, labels: list[str]) -> bool:
        url = "http://{address}:{port}/api/v1/query_range".format(**stack.settings["prometheus"])
        span = {"query": re.sub(r"\$\w+", ".*", query), "start": time.time() - 900, "end": time.time(), "step": 5}
        async with stack.rig.http.get(url, params=span) as answer:
            assert answer.status == 200, (query, await answer.text())
            series: list[Any] = (await answer.json())["data"]["result"]
        assert all(label in it["metric"] for it in series for label in labels), f"{query} lacks one of {labels}"
        return any(value != "NaN" for it in series for _, value in it["values"])

    dashboard = json.loads((ROOT / "deploy/dashboard.json").read_text())
    targets = [it for panel in dashboard["panels"] for it in panel["targets"]]
    labels = {it["expr"]: re.findall(r"{{(\w+)}}", it["legendFormat"]) for it in targets}
    for variable in dashboard["templating"]["list"]:
        if variable["type"] == "query":
            [(metric, label)] = re.findall(r"label_values\((\w+), (\w+)\)", variable["query"])
            labels.setdefault(metric, []).append(label)
    queries = set(labels)
    queries |= {*re.findall(r"\b(?:league|patroni|probe)_\w+(?:{.*?})?", (ROOT / "deploy/alerts.yml").read_text())}
    parts = (it.name.replace("-", ":") for it in (stack.folder / "data").iterdir() if it.name != "prometheus")
    queries |= {f'(probe_success{{instance="{it}"}} or up{{instance="{it}"}}) == 1' for it in parts}
    empty = [it for it in sorted(queries) if not await has_data(it, labels.get(it, []))]
    assert not empty, f"these give no data: {empty}"
    say(f"all {len(queries)} queries give data")


async def trial(stack: Stack) -> None:
    pager = Pager()
    await stack.do("init")
    stack.edit("league_flags = []", f'{FLAGS}\nwebhook = "{await pager.listen()}"')
    await stack.up()
    say("all is up")
    assert all("\nUid:\t0\t" not in text for text in statuses(stack)), "a part runs as root"
    async with Proxy(stack) as proxy:
        assert "page.js" in await proxy.read("/play")
        assert (await proxy.get("/metrics"))[0] == 404
        await asyncio.gather(keeps_recent_books(proxy), keeps_each_room_together(stack, proxy))
        crowd, bots = Crowd(proxy, 8), Bots(stack, proxy)
        await crowd.normal()
        stack.signal(SIGKILL, "prometheus", "alertmanager", "prober")
        bad_build = asyncio.create_task(release_a_bad_build(stack, crowd, pager))

        race = await bots.next_race()
        await stack.cut_power("relay:b")
        await bots.finish(race)
        await stack.do("ctl", "start", "relay:b")
        await hurt_the_rest(stack, crowd)
        race, relay_died = await bots.next_race(), time.time()
        await stack.cut_power("relay:a")
        await bots.finish(race)
        say("a race has outlived each relay")
        await bad_build

        await hurt_the_databases(stack, crowd)
        await bots.finish(await bots.next_race())
        await pager.rings(relay_died, alertname="RelayDown", relay="a")
        bots.stop()
        await crowd.stop()
        await crowd.audit()
        await bots.audit()
        await check_the_queries(stack)
    await stack.do("down")
    await stack.has_stopped()
    say("all has stopped")


def statuses(stack: Stack) -> list[str]:
    """Of each part's first process."""
    return [Path(f"/proc/{stack.processes(it.name)[0]}/status").read_text() for it in (stack.folder / "data").iterdir()]


async def main(binary: str) -> None:
    async with Rig(binary) as rig:
        stack = Stack(rig, "stack")
        try:
            await asyncio.wait_for(trial(stack), 800)
        except BaseException:
            stack.show_logs()
            print(*(f"---- bot {it.stem}\n{it.read_text()[-1500:]}" for it in rig.work.glob("bots/*.log")), flush=True)
            raise


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1]))
