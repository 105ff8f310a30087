#!/usr/bin/env python3
"""After clocks that were six hours ahead are mended, `energy` counts half of what undated samples give, a bill prices
it by the wrong hour's rate, and `so_far` puts it in another period.

Needs Python 3.9+ and faketime. Usage: SCRIPT PROGRAM [--control]. In the control the clocks were always right.
"""

from lib import *


def scenario():
    ahead_s = 0 if CONTROL else 6 * 3600
    cluster = Cluster(
        {
            "sources": [{"name": "kw"}],
            "reactors": [
                reactor(
                    "price",
                    "tariff",
                    zone="Europe/Oslo",
                    price=10,
                    rates=[{"from": "22:00", "to": "06:00", "price": 4}],
                ),
                reactor("kwh", "energy", ["kw"]),
                reactor("bill", "bill", ["price", "kwh"]),
                reactor("today", "so_far", ["kwh"], zone="Europe/Oslo", period="day"),
            ],
        },
        clock=ms("2027-01-07T20:00+01:00") + 1000 * ahead_s,
    )
    cluster.offset_s -= ahead_s
    cluster.restart(0, 1, 2)
    cluster.ready()
    time.sleep(2)
    cluster.write([update("kw", 3600)])
    began = time.time()
    for _ in range(50):
        time.sleep(0.2)
        cluster.write([update("kw", 3600)])
    seconds, got = time.time() - began, cluster.read()
    print(f"3,600 kW for {seconds:.2f} s at 20:00 by all clocks:", got)
    return verdict(
        ("the tariff", 10, got["price"]),
        ("kWh for each second", 1, round(got["kwh"] / seconds, 1)),
        ("the price of a kWh", 10, round(got["bill"] / got["kwh"], 3)),
        ("today's share", 1, round(got["today"] / got["kwh"], 3)),
    )


main(scenario)
