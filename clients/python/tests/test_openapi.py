"""Keeps docs/openapi.yaml and docs/http.md in step with the node's routes and answers."""

import json
import re
import tomllib
from urllib.parse import urlencode

import jsonschema
import openapi_spec_validator
import urllib3
import yaml
from conftest import ROOT

SPEC = yaml.safe_load((ROOT / "docs/openapi.yaml").read_text())
OPERATIONS = [(path, method, operation) for path, item in SPEC["paths"].items() for method, operation in item.items()]
GRAPH = {
    "keys": {"meter": {"expected": 10, "retain_days": 1}},
    "sources": [
        {"name": "tx/17", "merge": "sum_by_key"},
        {"name": "wh", "per": "meter"},
        {"name": "meter/name", "per": "meter", "type": "name"},
    ],
    "reactors": [
        {"name": "grid/load", "kind": "sum", "inputs": ["tx/17"]},
        {"name": "grid/alarm", "kind": "threshold", "inputs": ["grid/load"], "params": {"on_above": 2, "off_below": 1}},
    ],
}


def resolved(item):
    if "$ref" not in item:
        return item
    _, _, section, name = item["$ref"].split("/")
    return SPEC["components"][section][name]


def parameters(operation, place):
    return [parameter for parameter in map(resolved, operation.get("parameters", [])) if parameter["in"] == place]


def send_example(node, path, method, operation, **more):
    path = path.format(**{parameter["name"]: parameter["example"] for parameter in parameters(operation, "path")})
    query = {
        parameter["name"]: parameter["example"]
        for parameter in parameters(operation, "query")
        if "example" in parameter
    }
    body = operation.get("requestBody", {}).get("content", {}).get("application/json", {}).get("example")
    url = f"http://{node['http']}{path}?{urlencode(query | more)}"
    retries = urllib3.Retry(100, allowed_methods=None, status_forcelist=[429, 503], backoff_factor=0.1, backoff_max=1)
    return urllib3.request(method.upper(), url, json=body, preload_content=False, retries=retries)


def check(response, operation):
    described = resolved(operation["responses"].get(str(response.status), operation["responses"]["default"]))
    media_type = response.headers["content-type"].split(";")[0]
    schema = described["content"][media_type].get("schema")
    if media_type == "application/json":
        jsonschema.validate(response.json(), SPEC | schema)
    elif media_type == "text/event-stream":
        data = next(line for line in response if line.startswith(b"data:"))
        jsonschema.validate(json.loads(data[5:]), SPEC | schema["properties"]["data"]["contentSchema"])
    response.close()


def test_the_description_is_valid():
    openapi_spec_validator.validate(SPEC)


def test_it_describes_graphs_and_edits_with_keys():
    graph = tomllib.loads((ROOT / "examples/billing.toml").read_text())
    edit = graph | {"remove_keys": ["region"], "rewire": [{"name": "price", "replace": {"plan/flat": "plan/new"}}]}
    for schema, example in ("Graph", graph), ("Edit", edit):
        jsonschema.validate(example, SPEC | {"$ref": f"#/components/schemas/{schema}"})


def test_it_has_exactly_the_routers_routes_and_roles():
    source = "".join(path.read_text() for path in (ROOT / "crates/node/src/http").rglob("*.rs"))
    routes = re.findall(r'\.route(?:_with_query)?\(\s*"([^"]+)",\s*Role::(\w+),\s*(.*)', source)
    methods = re.compile(r"\b(get|post|put|patch|delete)\(")
    served = {(path, method, role) for path, role, handlers in routes for method in methods.findall(handlers)}
    assert {(path, method, operation["x-role"]) for path, method, operation in OPERATIONS} == served


def test_the_manual_lists_every_route_and_error():
    manual = (ROOT / "docs/http.md").read_text()
    routes = [f"{method.upper()} {path}" for path, method, _ in OPERATIONS]
    codes = SPEC["components"]["schemas"]["Error"]["properties"]["error"]["enum"]
    assert [name for name in routes + codes if f"`{name}`" not in manual] == []


def test_each_example_works_and_is_answered_as_described(start):
    node = start(4, graph=GRAPH).nodes[0]
    for path, method, operation in OPERATIONS:
        response = send_example(node, path, method, operation)
        # A node that is well has no use for a voucher.
        assert response.status == 200 or path == "/v1/recover", (path, response.data)
        check(response, operation)


def test_it_has_exactly_the_query_parameters_that_a_node_takes(start):
    node = start(1, graph=GRAPH).nodes[0]
    for path, method, operation in OPERATIONS:
        if described := {parameter["name"] for parameter in parameters(operation, "query")}:
            response = send_example(node, path, method, operation, misspelt=1)
            assert set(re.findall(r"`(\w+)`", response.json()["message"])) == described | {"misspelt"}, path
