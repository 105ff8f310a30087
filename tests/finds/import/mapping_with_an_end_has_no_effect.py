"""A mapping is written over HTTP with an interval that ends next month. It must hold from its start, or be refused.
With --unread it is imported before any reactor reads it. --control gives no end.
"""

# Also: --unread
import time
import urllib.error

from lib import *

UNREAD = METERS | {"sources": [*METERS["sources"], {"name": "p0", "initial": 5}, {"name": "p1", "initial": 9}]}
PRICES = UNREAD | {"reactors": [{"name": "price", "kind": "lookup", "per": "meter", "inputs": ["used", "p0", "p1"]}]}

with node(graph=UNREAD if "--unread" in sys.argv else PRICES):
    if "--unread" in sys.argv:
        text = f"meter,from,to,value\n1,{DAY}T00:00Z,{DAY + timedelta(60)}T00:00Z,1\n"
        imports("a.csv", text, *["--no-spans"] * CONTROL).check_returncode()
        command("apply", file("next.json", json.dumps(PRICES))).check_returncode()
    else:
        at_ms = int(time.time() - 3600) * 1000
        update = {"source": "used", "key": 1, "value": 1, "at_ms": at_ms}
        try:
            end = {} if CONTROL else {"until_ms": at_ms + 30 * 86_400_000}
            call("/v1/write", {"writer": "w", "seq": 1, "updates": [update | end]})
        except urllib.error.HTTPError as refusal:
            print(said := refusal.read().decode())
            sys.exit(CONTROL or "mapping" not in said)
    time.sleep(1)
    print(f"expected the price 9, got {(got := call('/v1/read?signals=price')['values']['price'])}")
    sys.exit(got != {"keys": {"1": 9}})
