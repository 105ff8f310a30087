"""The refusal of a series names two signals that the token may not read (security.md, Tokens).

In the control the keys begin at 0, so the series is not refused.
"""

from lib import *

GRAPH = {
    "keys": {"meter": {"expected": 10, "retain_days": 30}},
    "sources": [{"name": "secret/wh", "per": "meter", "merge": "sum", "initial": 0 if CONTROL else 5}],
    "reactors": [
        {"name": "secret/all", "kind": "group_sum", "inputs": ["secret/wh"]},
        {"name": "secret/kwh", "kind": "linear", "inputs": ["secret/all"], "params": {"weights": [1], "divisor": 10}},
        {"name": "public/total", "kind": "sum", "inputs": ["secret/kwh"]},
    ],
}

cluster = Cluster(GRAPH, tls=True)
token = cluster.new_token("narrow", "--read", "public/*")
with cluster:
    code, answer = cluster.call("/v1/series?signal=public/total&from_ms=0&to_ms=1000", token=token)
if code not in (200, 400):
    cannot_run(answer)
print(code, answer)
sys.exit(int("secret" in str(answer)))
