"""Checks the promises about keys, old readings and upgrades, with the clients and faults of `promises`."""
