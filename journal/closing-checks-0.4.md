# The closing checks of 0.4.0

They ran on busy cores, on a build with c192010e, a fix of U40, U41 and L32. That was then undone: its tester found a regression, and would keep it only if the origin were recorded from level 16 on. No check was repeated.

- Promise check: part 5 passed. Parts 1 to 4 failed, only by rules that rest on timing.
- Upgrade from the real 0.3.0: passed plain, with mishaps and with records.
- Lab simulation: 15 of 800,000 schedules failed. One had an inexact answer (seed 41003071, with replacements), and three lost a context. None is traced.
- Planted bugs: 28 caught, one missed (a starting peer that stands in for the third node), and the rest not reached.
- `.ci/rest`: only about 20 probes ran. The audit has no result, and costs were not measured again.
