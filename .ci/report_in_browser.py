"""Reads `skidline report` as a person would. Given a second argument, saves the docs' picture there."""

import json
import pathlib
import shutil
import subprocess
import sys
import tempfile
import unittest

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

SKIDLINE = pathlib.Path(sys.argv[1]).resolve()
ROUGH = """
name = "a rough evening"
seconds = 30
network = { region = [0, 0, 0, 0, 1, 1, 2, 2], delay_ms = [[10, 45, 85], [45, 10, 105], [85, 105, 10]], jitter_ms = 20, jitter_hold_ms = 50, loss = 0.02 }
seat = [{ seat = 4, spike_every_s = 30, spike_ms = 100 }]
fault = [{ at_s = 6, kind = "kill", seats = [6], for_s = 5 }, { at_s = 19, kind = "quit", seats = [1] }]
"""
HOSTILE = "</title><img src=x onerror=alert(1)><script>alert(1)</script>\"'&amp;"


class Report(unittest.TestCase):
    def setUp(self):
        self.folder = pathlib.Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, self.folder)
        options = webdriver.ChromeOptions()
        for flag in ["--headless", "--no-sandbox", "--disable-dev-shm-usage", "--hide-scrollbars"]:
            options.add_argument(flag)
        options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
        self.browser = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
        self.addCleanup(self.browser.quit)
        self.resize(1100)

    def resize(self, width):
        metrics = {"width": width, "height": 1000, "deviceScaleFactor": 1, "mobile": False}
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def skidline(self, *arguments):
        return subprocess.run([SKIDLINE, *arguments], cwd=self.folder, stdout=subprocess.DEVNULL).returncode

    def simulate(self, scenario, races=1):
        (self.folder / "race.toml").write_text(scenario)
        self.assertEqual(self.skidline("sim", "race.toml", "--races", str(races), "--out", "out"), 0)

    def open(self, status=0):
        self.assertEqual(self.skidline("report", "out"), status)
        page = self.folder / "out/report.html"
        self.assertLess(page.stat().st_size, 500_000)
        self.browser.get(page.as_uri())
        # Anything that the page tried to fetch or run would have been refused, and logged.
        self.assertEqual(self.browser.get_log("browser"), [])
        self.assertEqual(self.all("script, img, iframe"), [])
        dead = "return [...document.querySelectorAll('a')].filter(a => !document.querySelector(a.getAttribute('href')))"
        self.assertEqual(self.browser.execute_script(dead), [])
        for width in [400, 1100]:
            self.resize(width)
            self.assertLessEqual(self.browser.execute_script("return document.documentElement.scrollWidth"), width)

    def all(self, selector):
        return self.browser.find_elements(By.CSS_SELECTOR, selector)

    def text(self, selector):
        return self.all(selector)[0].text

    def test_a_click_on_a_freeze_says_why(self):
        self.simulate(ROUGH)
        self.open()
        if len(sys.argv) > 2:
            self.all("section.race")[0].screenshot(sys.argv[2])
        lanes = self.all(".lane")
        self.assertEqual(len(lanes), 8)
        killed = lanes[6].find_element(By.CLASS_NAME, "fault").rect
        for seat, cause in [(0, "Waited for the input of seat 6."), (6, "Its own process was not running.")]:
            bars = lanes[seat].find_elements(By.CSS_SELECTOR, ".freeze")
            # Seat 4's spikes can freeze a screen for as long as the kill does.
            bars = [bar for bar in bars if abs(bar.rect["x"] - killed["x"]) < killed["width"] / 5]
            max(bars, key=lambda bar: bar.rect["width"]).click()
            self.assertIn(cause + " Seat 6 was killed at 6.0 s, for 5.0 s.", self.text("tr:target"))
        for mark in ["fault", "dropped", "awaited", "out", "suspend", "load", "readmit"]:
            self.assertTrue(lanes[6].find_element(By.CLASS_NAME, mark).is_displayed(), mark)
        self.all("summary")[0].click()
        self.assertIn("A quorum removed seat 1", self.text(".events"))

    def test_a_run_has_the_figures_of_its_summary_and_leads_to_its_worst_race(self):
        self.simulate(f"name = {json.dumps(HOSTILE)}\nseconds = 4\nnetwork = {{ delay_ms = [[110]], jitter_ms = 20, loss = 0.05 }}", 40)
        self.open()
        self.assertEqual(self.text(".verdicts h2"), "Every promise held in all 40 races")
        self.assertIn(HOSTILE, self.text(".scenario h2"))
        summary = json.loads((self.folder / "out/summary.json").read_text())
        freeze = summary["scenarios"][HOSTILE]["figures"]["freeze_ms"]
        card = next(card for card in self.all("figure") if "freeze ms" in card.text)
        shown = [float(value.text) for value in card.find_elements(By.TAG_NAME, "dd")]
        self.assertEqual(shown, [freeze[key] for key in ["median", "p99", "worst"]])
        self.assertGreater(card.find_element(By.CLASS_NAME, "bars").rect["height"], 20)
        card.find_element(By.TAG_NAME, "a").click()
        self.assertIn(freeze["worst_race"], self.text("section:target h2"))

    def test_a_broken_promise_comes_first(self):
        self.simulate("seconds = 3", 3)
        trace = self.folder / "out/race-0001/seat-2.jsonl"
        trace.write_text(trace.read_text().replace('"rollback":0', '"rollback":3', 1))
        self.open(status=1)
        self.assertEqual(self.text(".verdicts h2"), "Promises were broken in 1 of 3 races")
        self.assertIn("race-0001", self.text(".race h2"))
        self.assertIn("promise 2, seat 2", self.text(".race .violations"))


unittest.main(argv=sys.argv[:1], verbosity=2)
