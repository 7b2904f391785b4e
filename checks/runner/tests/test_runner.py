"""What CI's verdict rests on. Run as `python3 -m unittest discover -s checks/runner/tests`."""

import os
import sys
import tempfile
import time
import unittest
from argparse import Namespace
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

from checks.runner import known_issues, rust_tests
from checks.runner.catalogue import Catalogue
from checks.runner.ci import summary
from checks.runner.command import choose, control_of, runs_of
from checks.runner.job import Job, Kind, Launcher, Outcome, can_run_apart
from checks.runner.report import excerpt
from checks.runner.schedule import PLACES_PER_SET as SET
from checks.runner.schedule import Cores, run_all


def job(name, code="", *, places=1, seconds=1, limit=60, is_open=False, **more):
    return Job(name, "", [sys.executable, "-B", "-c", code], seconds, places, limit, is_open, **more)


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

    def test_a_build_or_a_test_passes_only_with_status_0(self):
        kinds, statuses = (Kind.BACKGROUND, Kind.TEST), (0, 1, 2, 77, 101)
        found = outcomes(*(job(f"{kind.name}-{status}", f"exit({status})", kind=kind) for kind in kinds for status in statuses))
        self.assertEqual({name for name, each in found.items() if each.is_acceptable}, {"BACKGROUND-0", "TEST-0"})

    def test_a_probe_is_left_out_only_if_there_are_no_real_data(self):
        code = "from checks.harness.machine import real_data; real_data(); exit(1)"
        found = outcomes(*(job(name, code, environment={"SPECTRAMESH_DATA": folder}) for name, folder in (("without", ""), ("with", "/"))))
        self.assertEqual({name: each.verdict for name, each in found.items()}, {"without": "LACKS REAL DATA", "with": "FAILS"})

    def test_a_job_waits_for_those_that_it_needs_and_fails_without_them(self):
        with tempfile.TemporaryDirectory() as scratch:
            builds = job("build", f"import time; time.sleep(1); open('{scratch}/built', 'w')", further_jobs=lambda _: [job("found")])
            broken = job("broken", "exit(1)", further_jobs=lambda _: [job("never")])
            found = outcomes(job("test", f"open('{scratch}/built')", after=("build",)), job("orphan", after=("broken",)), builds, broken)
        verdicts = {"build": "passes", "found": "passes", "test": "passes", "broken": "FAILS", "orphan": "NOT RUN"}
        self.assertEqual({name: each.verdict for name, each in found.items()}, verdicts)
        self.assertFalse(found["orphan"].is_acceptable)

    def test_the_output_of_a_failure_outlasts_the_next_run(self):
        with tempfile.TemporaryDirectory() as logs:
            for code in ("exit('the cause')", "print('all is well')"):
                Launcher(Path(logs)).run(job("it", code), sorted(os.sched_getaffinity(0)))
            self.assertEqual([file.read_text() for file in Path(logs).glob("failed/*/it.log")], ["the cause\n"])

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
    def setUp(self):
        self.enterContext(patch("checks.runner.schedule.can_run_apart", lambda: True))

    def admit(self, cores, *jobs, now=0):
        return {each.name: set(seats) for each, seats in cores.admit(list(jobs), now)}

    def test_a_job_that_takes_a_whole_set_shares_it_with_nobody(self):
        cores, light, wide = Cores(list(range(12))), job("light"), job("wide", places=2 * SET)
        seats = self.admit(cores, light, job("alone", places=SET))
        self.assertFalse(seats["light"] & seats["alone"])
        self.assertFalse(self.admit(cores, wide))
        cores.release(light)
        self.assertEqual(self.admit(cores, wide), {"wide": set(range(12)) - seats["alone"]})
        self.assertFalse(self.admit(cores, light, job("build", places=8 * SET, kind=Kind.BACKGROUND)))

    def test_builds_share_cores_but_never_those_of_a_test_that_has_them_alone(self):
        cores = Cores(list(range(12)))
        builds = job("wide", places=2 * SET, kind=Kind.BACKGROUND), job("narrow", places=SET, kind=Kind.BACKGROUND)
        seats = self.admit(cores, job("test", places=SET), job("light"), *builds)
        self.assertLess(seats["narrow"], seats["wide"])
        self.assertLess(seats["light"], seats["wide"])
        self.assertEqual(seats["test"], set(range(12)) - seats["wide"])
        self.assertEqual(self.admit(cores, job("widest", places=8 * SET, kind=Kind.BACKGROUND)), {"widest": seats["wide"]})

    def test_light_jobs_do_not_keep_a_wide_one_waiting(self):
        cores = Cores(list(range(4)))
        self.admit(cores, job("running", seconds=20))
        self.assertEqual(self.admit(cores, job("wide", places=SET), job("long", seconds=30), job("short", seconds=5), now=10).keys(), {"short"})

    def test_free_sets_are_kept_before_those_whose_jobs_are_overdue(self):
        cores, overdue, late = Cores(list(range(12))), job("overdue", places=SET, seconds=10), job("late", places=SET, seconds=20)
        self.admit(cores, overdue, late)
        self.assertFalse(self.admit(cores, job("wide", places=2 * SET), job("light", seconds=90), now=100))

    def test_a_small_machine_gives_a_wide_job_all_that_it_has(self):
        for count in (1, 2, 4, 7):
            cores = Cores(list(range(count)))
            self.assertEqual(self.admit(cores, job("wide", places=2 * SET), job("light")), {"wide": set(range(min(count, 4)))})

    def test_tests_without_a_network_of_their_own_do_not_share(self):
        with patch("checks.runner.schedule.can_run_apart", lambda: False):
            self.assertEqual(len(self.admit(Cores(list(range(8))), job("one"), job("two"), job("three"))), 2)


class RustTests(unittest.TestCase):
    def listing(self, **programs):
        lines = {name: "".join(f"{test}: test\n" for test in tests) for name, tests in programs.items()}
        return "".join(f"     Running tests/{name}.rs (target/debug/deps/{name}-0a1b)\n{tests}\n2 tests, 0 benchmarks\n" for name, tests in lines.items())

    def test_every_name_is_in_exactly_one_job(self):
        groups = rust_tests.groups(self.listing(custody=["a::b", "c"], empty=[], net=["d", "e"], index=["e", "f"]))
        self.assertEqual(groups, {"custody::a::b": ["a::b"], "custody::c": ["c"], "net": ["d", "e"], "index": ["f"]})

    def test_a_list_that_is_not_understood_drops_no_test(self):
        for listing in ("", self.listing(net=["a"]) + "b: test\n", self.listing(net=["a", "b c"])):
            self.assertRaises(ValueError, rust_tests.groups, listing)

    def test_the_report_has_each_failure_and_the_sums(self):
        failed = "failures:\n\n---- it stdout ----\nthe cause\n\nfailures:\n    it\n\ntest result: FAILED. 2 passed; 1 failed; 0 ignored;\n"
        with tempfile.NamedTemporaryFile("w") as log:
            print(failed + "test result: ok. 1 passed; 0 failed; 0 ignored;\n" * 200, file=log, flush=True)
            outcome = Outcome(replace(job("it", kind=Kind.TEST), label="rust"), "FAILS", log=Path(log.name))
            self.assertIn("the cause", excerpt(outcome))
            self.assertIn("test result: FAILED. 202 passed; 1 failed; 0 ignored", "\n".join(summary([outcome])))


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

    def test_an_id_chooses_only_its_own_bug_and_letters_only_theirs(self):
        text = "".join(f'{bug} = {{ probes = ["of_{bug}"] }}\n' for bug in ("C1", "CO1", "CO10")) + "[earlier]\n[timed]"
        chosen = lambda word: [probe.bugs[0] for probe in choose(Catalogue(text).probes(), Namespace(words=[word], open=False))]
        # The page of CO1 stands for SU8 too.
        self.assertEqual([chosen(word) for word in ("CO1", "CO", "C", "SU8")], [["CO1"], ["CO1", "CO10"], ["C1"], ["CO1"]])


class KnownIssues(unittest.TestCase):
    PAGES = "journal/bugs"
    OPEN = {"open": True, "harm": "size", "symptom": "It breaks.", "probes": ["it"]}

    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.put("README.md", "It breaks.\n")
        self.put(known_issues.LIMITS, "")
        self.put(f"{self.PAGES}/CO1-it.md", "# CO1, K2: It breaks: badly\n")

    def put(self, file, text):
        (self.root / file).parent.mkdir(parents=True, exist_ok=True)
        (self.root / file).write_text(text)

    def read(self, file):
        return (self.root / file).read_text()

    def count(self, **bugs):
        return len([*known_issues.disagreements(bugs, self.root)])

    def count_once_written(self, **bugs):
        known_issues.write(bugs, self.root)
        return self.count(**bugs)

    def test_the_three_lists_must_agree_on_every_id(self):
        self.assertEqual(self.count_once_written(CO1=self.OPEN), 0)
        self.assertIn(f"## Size\n\n- It breaks. ([CO1, K2](../../{self.PAGES}/CO1-it.md))\n", self.read(known_issues.PAGE))
        self.assertIn("| CO1, K2 | [It breaks: badly](CO1-it.md) |", self.read(known_issues.INDEX).partition("## Inherent limits")[0])
        for changed in (self.OPEN | {"symptom": "It bends."}, {"probes": ["it"]}):
            self.assertTrue(self.count(CO1=changed), changed)
        self.put(f"{self.PAGES}/CO1-it.md", "# CO1: It breaks: badly\n")
        self.assertEqual(self.count(CO1=self.OPEN), 2)

    def test_writing_hides_no_bug(self):
        for change in ({"harm": "unheard of"}, {"symptom": ""}, {"open": False}):
            self.assertEqual(self.count_once_written(CO1=self.OPEN | change), 1, change)
        self.assertEqual(self.count_once_written(CO10=self.OPEN), 1)
        self.put(f"{self.PAGES}/CO10-it.md", "# CO1: It has another's id\n")
        self.assertEqual(self.count_once_written(CO10=self.OPEN), 1)

    def test_the_readme_names_each_bug_that_loses_data_and_no_fixed_one(self):
        grave, link = self.OPEN | {"harm": "data"}, f"({self.PAGES}/CO1-it.md)"
        for entry, is_named in ((grave, True), (self.OPEN, False), (grave, True), ({"probes": ["it"]}, False)):
            self.assertEqual(self.count_once_written(CO1=entry), 0)
            self.assertEqual(self.read("README.md").count(link), is_named)
            self.assertTrue(self.read("README.md").startswith("It breaks.\n"))
        self.assertIn("CO1-it.md", self.read(known_issues.INDEX).partition("## Fixed")[2])
        known_issues.write({"CO1": grave}, self.root)
        self.put("README.md", "It breaks.\n")
        self.assertEqual(self.count(CO1=grave), 1)

    def test_a_limit_needs_its_proof(self):
        self.assertEqual(self.count_once_written(CO1={"limit": True}), 1)
        self.put(known_issues.LIMITS, f"(../../{self.PAGES}/CO1-it.md)")
        self.assertEqual(self.count(CO1={"limit": True}), 0)

    def test_an_open_bug_needs_a_test_that_exists_or_a_reason(self):
        ways = [{}, {"tests": ["README.md: gone"]}, {"tests": ["README.md: breaks"]}, {"untested": "why"}]
        self.assertEqual([self.count_once_written(CO1=self.OPEN | {"probes": []} | way) for way in ways], [1, 1, 0, 0])
