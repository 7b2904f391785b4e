"""A small model of a lab's deposits, and the rules that each request is held to, however late it comes.

The model knows what each order named, and how the lab stood when it was given. The lab's list says what has become of it."""

from collections import Counter
from dataclasses import dataclass, field


@dataclass
class View:
    """How the lab stood at one moment."""

    rows: dict
    removals: Counter
    keepings: Counter

    def has_changed(self, number, now, what):
        return number not in self.rows or getattr(self, what)[number] != getattr(now, what)[number]

    def context_version(self, number):
        return self.rows.get(number, {}).get("context_version")


@dataclass
class Order:
    """`kind` is upload, withdraw, retire or correct. All but an upload have a `number`."""

    kind: str
    saw: View
    number: int = 0
    file: object = None
    table: object = None
    scans: frozenset = frozenset()
    has_labels: bool = False
    replace: object = None
    beside: list = field(default_factory=list)
    revive: list = field(default_factory=list)
    has_context: bool = False
    may_double: bool = False
    """It is a plain upload, which the lab compares with no live deposit."""
    approved: View | None = None
    """When the curator approved what the watcher had held."""
    files: list = field(default_factory=list)
    """The files and flags of its command."""
    is_standing: bool = False
    """Its context is that of a watched folder."""


class Model:
    def __init__(self):
        self.rows, self.removals, self.keepings = {}, Counter(), Counter()
        self.made, self.earlier, self.corrected, self.withdrawn, self.counts = {}, {}, set(), set(), Counter()

    def view(self):
        return View(self.rows, self.removals.copy(), self.keepings.copy())

    def live(self):
        return [number for number, row in self.rows.items() if not row["retired"]]

    def gone(self):
        return [number for number, row in self.rows.items() if row["retired"]]

    def sharing(self, scans):
        return [number for number, order in self.made.items() if order.scans & scans]

    def note(self, order, is_confirmed, receipt, rows):
        """Takes in what a request of this order has done, and gives the rules that it broke."""
        now, live = self.view(), self.live()
        faults = [fault for number in live for fault in self.judge_live(order, number, rows[number], now)]
        for new in sorted(rows.keys() - now.rows.keys()):
            old = next((number for number, row in now.rows.items() if rows[number].get("replaced_by") == new != row.get("replaced_by")), None)
            self.made[new], self.earlier[new] = order, {old, *self.earlier[old]} if old else set()
            self.counts["saved" if not old else "replaced" if old in live else "revived by replacing"] += 1
            faults += self.judge_replacement(order, old, new, rows[new], now) if old in live else []
            faults += self.judge_scans(order, old, new, now)
        if order.kind in ("withdraw", "retire") and is_confirmed:
            self.removals[order.number] += order.kind == "withdraw" or order.number in live
            self.withdrawn |= {order.number} if order.kind == "withdraw" else set()
            self.counts[order.kind] += 1
            faults += [f"{order.number} is searched after its removal"] * (not rows[order.number]["retired"])
        if order.replace and receipt and (kept := receipt["deposit"]) in live:
            self.keepings[kept] += 1
            self.counts["kept"] += 1
        self.rows = rows
        return faults + [f"{number} is searched again" for number, row in now.rows.items() if row["retired"] and not rows[number]["retired"]]

    def judge_live(self, order, number, row, now):
        if row["retired"]:
            is_named = order.kind in ("withdraw", "retire") and order.number == number
            return [f"{number} is gone"] * (not is_named and not row.get("replaced_by"))
        if row.get("context") == now.rows[number].get("context"):
            return []
        if order.kind == "upload":
            return [f"an upload has changed the context of {number}"] * (number in self.corrected or bool(now.rows[number].get("context")))
        is_unseen = order.number != number or number in self.corrected and order.saw.context_version(number) != now.context_version(number)
        self.corrected.add(number)
        self.counts["corrected"] += 1
        return [f"the context of {number} is changed unseen"] * is_unseen

    def judge_replacement(self, order, old, new, row, now):
        its, saw, faults = self.made[old], order.approved if order.approved and order.replace == old else order.saw, []
        is_meant = order.replace == old or order.replace and its.file == order.file and (its.table == order.table or not its.has_labels)
        faults += [f"{old} is erased unnamed or unseen"] * (not is_meant or old not in saw.rows)
        faults += [f"{old} is erased although it was kept"] * saw.has_changed(old, now, "keepings")
        if old in self.corrected and row.get("context") == now.rows[old].get("context"):
            self.corrected.add(new)
        elif old in self.corrected:
            is_overruled = order.has_context and not order.is_standing and saw.context_version(old) == now.context_version(old)
            faults += [f"the correction of {old} is undone"] * (not is_overruled)
        return faults

    def is_brought_back(self, order, other, old):
        """Whether the order has scans that a curator's withdrawal took out of its run, and that the deposit which it replaces lacks."""
        return other in self.withdrawn and bool(order.scans & self.made[other].scans - self.made[old].scans)

    def judge_scans(self, order, old, new, now):
        faults, saw = [], order.approved or order.saw
        for other in (number for number in self.sharing(order.scans) if number != new):
            if not now.rows[other]["retired"]:
                faults += [f"{other} is doubled"] * (other != old and other not in order.beside and not order.approved and not order.may_double)
            elif other == old or other not in self.earlier[new] or self.is_brought_back(order, other, old):
                is_same_chain = old and min({old, *self.earlier[old]}) == min({other, *self.earlier[other]})
                is_answered = is_same_chain and not self.is_brought_back(order, other, old) or other in order.revive or order.approved
                faults += [f"{other} is revived"] * (not is_answered or saw.removals[other] != now.removals[other])
                self.counts["revived"] += other in order.revive
        return faults
