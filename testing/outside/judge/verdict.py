"""The list of checks, and what they find."""
import traceback
from collections import Counter, defaultdict

CHECKS = []
def check(function): return CHECKS.append(function) or function


class Verdict:
    """What the checks found: how often each assertion was tried, by which check, and the details of each breach."""

    def __init__(self, record, checks=CHECKS):
        self.tried, self.owner, self.broken, self.facts, self.errors = Counter(), {}, defaultdict(list), {}, []
        for self.check in checks:
            try: self.check(record, self)
            except Exception: self.errors.append(traceback.format_exc())

    def __call__(self, holds, assertion, *details):
        self.tried[assertion] += 1
        self.owner[assertion] = self.check
        if not holds: self.broken[assertion].append(details)
        return holds

    def same(self, assertion, key, value, *details): return self(self.facts.setdefault((assertion, key), value) == value, assertion, key, *details)
