"""Checks a running cluster against docs/guarantees.md, from the outside."""
