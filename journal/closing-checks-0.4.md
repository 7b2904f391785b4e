# The closing checks of 0.4.0

They ran on busy cores, on a build with c192010e, a fix of U40, U41 and L32. Its tester found [a regression](bugs/U75-step-back-revives-a-withdrawn-run.md), so the origin is now recorded only from level 16 on. These checks were not repeated for that.

- Promise check: part 5 passed. Parts 1 to 4 failed, only by rules that rest on timing.
- Upgrade from the real 0.3.0: passed plain, with mishaps and with records.
- Lab simulation: 15 of 800,000 schedules failed. One had an inexact answer (seed 41003071, with replacements), and three lost a context. None is traced.
- Planted bugs: 28 caught, one missed (a starting peer that stands in for the third node), and the rest not reached.
- `.ci/rest`: only about 20 probes ran. The audit has no result, and costs were not measured again.
