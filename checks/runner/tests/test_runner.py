"""What CI's verdict rests on. Run as `python3 -m unittest discover -s checks/runner/tests`."""

import os
import sys
import tempfile
import time
import unittest
from argparse import Namespace
from pathlib import Path

from checks.runner import known_issues
from checks.runner.catalogue import Catalogue
from checks.runner.command import control_of, runs_of
from checks.runner.job import Job, Launcher, can_run_apart
from checks.runner.schedule import Cores, run_all


def job(name, code, *, places=1, limit=60, is_open=False):
    return Job(name, "", [sys.executable, "-c", code], 1, places, limit, is_open)


def outcomes(*jobs):
    with tempfile.TemporaryDirectory() as logs:
        return {each.job.name: each for each in run_all(list(jobs), Cores(sorted(os.sched_getaffinity(0))), Launcher(Path(logs)))}


class Verdicts(unittest.TestCase):
    def test_only_a_pass_or_an_open_bug_is_acceptable(self):
        ends = {"pass": "exit(0)", "fail": "exit(1)", "unstaged": "exit(2)", "crash": "1 / 0", "odd": "exit(7)"}
        found = outcomes(*(job(f"{name}-{is_open}", code, is_open=is_open) for name, code in ends.items() for is_open in (False, True)))
        self.assertEqual(len(found), 10)
        self.assertEqual({name for name, each in found.items() if each.is_acceptable}, {"pass-False", "pass-True", "fail-True"})

    def test_the_control_of_an_open_bug_must_pass(self):
        sound, blind = job("sound", "import sys; exit('control' not in sys.argv)", is_open=True), job("blind", "exit(1)", is_open=True)
        found = outcomes(sound, blind, control_of(sound), control_of(blind))
        self.assertEqual([name for name, each in found.items() if not each.is_acceptable], ["blind+control"])

    def test_a_probe_that_hangs_is_ended_and_fails(self):
        self.assertEqual(outcomes(job("hangs", "import time; time.sleep(60)", limit=0.5, is_open=True))["hangs"].verdict, "GAVE NO VERDICT")

    @unittest.skipUnless(can_run_apart(), "it needs root")
    def test_probes_share_no_port_and_leave_no_process(self):
        with tempfile.TemporaryDirectory() as scratch:
            stray = f"import subprocess; subprocess.Popen('sleep 3; touch {scratch}/left', shell=True, start_new_session=True)"
            listen = f"import socket, time; port = socket.create_server(('127.0.0.1', 7500)); time.sleep(1); {stray}"
            self.assertTrue(all(each.is_acceptable for each in outcomes(job("one", listen), job("other", listen)).values()))
            time.sleep(4)
            self.assertEqual(os.listdir(scratch), [])


class Sharing(unittest.TestCase):
    def test_a_job_that_takes_a_whole_set_shares_it_with_nobody(self):
        cores = Cores(list(range(12)))
        light, alone = cores.take(1), cores.take(4)
        self.assertFalse(set(cores.of(light)) & set(cores.of(alone)))
        self.assertIsNone(cores.take(8))
        cores.give_back(light)
        self.assertFalse(set(cores.of(cores.take(8))) & set(cores.of(alone)))
        self.assertIsNone(cores.take(1))

    def test_a_small_machine_gives_a_wide_job_all_that_it_has(self):
        for count in (1, 2, 4, 7):
            cores = Cores(list(range(count)))
            self.assertEqual(cores.of(cores.take(8)), list(range(min(count, 4))))
            self.assertIsNone(cores.take(1))


class Choosing(unittest.TestCase):
    def test_a_probe_is_in_ci_unless_it_is_marked(self):
        text = 'F1 = { probes = ["new", "slow", "upgrade"] }\nF2 = { probes = ["new"] }\n[earlier]\nupgrade = ["abc"]\n[timed]\nslow = "why"'
        self.assertEqual([probe.name for probe in Catalogue(text).probes() if probe.is_in_ci], ["new"])

    def test_slow_probes_and_all_controls_are_left_to_the_rest(self):
        controlled, slow = "policy_rot_spreads", "left_lab_still_answers"
        probes = Catalogue(f'F1 = {{ probes = ["{controlled}", "{slow}"] }}\n[earlier]\n[timed]\n[slow]\n{slow} = "why"').probes()
        runs = lambda **options: [(probe.name, is_control) for probe, is_control in runs_of(probes, Namespace(**options))]
        self.assertEqual(runs(ci=True, rest=False, controls=False), [(controlled, False)])
        self.assertEqual(runs(ci=False, rest=True, controls=True), [(slow, False), (controlled, True)])


class KnownIssues(unittest.TestCase):
    PAGE = "K1-it.md"
    LINE, ROW = f"- It breaks ([K1, K2](journal/bugs/{PAGE})).\n", f"| K1, K2 | [It breaks]({PAGE}) |\n"

    def count(self, line=LINE, row=ROW, **entry):
        with tempfile.TemporaryDirectory() as scratch:
            (pages := Path(scratch, "journal/bugs")).mkdir(parents=True)
            (pages / self.PAGE).touch()
            (pages / "README.md").write_text(f"## Open\n{row}\n## Fixed\n| A1 | [It broke](A1-it.md) |\n")
            Path(scratch, "README.md").write_text(f"\n## Known issues\n{line}")
            return len([*known_issues.disagreements({"K1": {"open": True, "probes": ["it"]} | entry}, Path(scratch))])

    def test_the_three_lists_must_agree_on_every_id(self):
        self.assertEqual(self.count(), 0)
        for change in ({"line": ""}, {"row": ""}, {"line": "", "row": ""}, {"line": self.LINE.replace(", K2", "")}, {"open": False}):
            self.assertTrue(self.count(**change), change)

    def test_an_open_bug_needs_a_test_that_exists_or_a_reason(self):
        ways = [{}, {"tests": ["README.md: gone"]}, {"tests": ["README.md: breaks"]}, {"untested": "why"}]
        self.assertEqual([self.count(probes=[], **way) for way in ways], [1, 1, 0, 0])
