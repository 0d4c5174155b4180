"""The OpenAPI document of a server, generated from the types of its endpoints."""

import inspect
import re
from collections.abc import Sequence
from typing import Any

import msgspec

from nodelease.api.endpoints import Endpoint
from nodelease.protocol.resources import ErrorBody
from nodelease.protocol.version import VERSION


def build_document(endpoints: Sequence[Endpoint]) -> dict[str, Any]:
    keys = [(endpoint, name) for endpoint in endpoints for name in _list_typed_names(endpoint)]
    (error_schema, *schemas), components = msgspec.json.schema_components(
        [ErrorBody, *(endpoint.types[name] for endpoint, name in keys)],
        ref_template="#/components/schemas/{name}",
    )
    schemas_by_endpoint: dict[Endpoint, dict[str, Any]] = {}
    for (endpoint, name), schema in zip(keys, schemas, strict=True):
        schemas_by_endpoint.setdefault(endpoint, {})[name] = _convert_schema(schema)
    paths: dict[str, dict[str, Any]] = {}
    for endpoint, endpoint_schemas in schemas_by_endpoint.items():
        operation = _build_operation(endpoint, endpoint_schemas, error_schema)
        paths.setdefault(endpoint.path, {})[endpoint.method.lower()] = operation
    return {
        "openapi": "3.1.0",
        "info": {"title": "nodelease", "version": VERSION},
        "paths": paths,
        "security": [{"token": []}],
        "components": {
            "schemas": _convert_schema(components),
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _list_typed_names(endpoint: Endpoint) -> list[str]:
    names = [*(parameter.name for parameter in endpoint.parameters), "body", "return"]
    return [name for name in names if name in endpoint.types]


def _build_operation(endpoint: Endpoint, schemas: dict[str, Any], error_schema: Any) -> dict[str, Any]:
    parameters = [
        {"name": name, "in": "path", "required": True, "schema": schemas.get(name, {"type": "string"})}
        for name in endpoint.path_names
    ]
    for parameter in endpoint.parameters:
        if (name := parameter.name) not in endpoint.path_names:
            schema = schemas[name].get("anyOf", [schemas[name]])[0]  # An absent parameter stands for None.
            is_required = parameter.default is inspect.Parameter.empty
            parameters.append({"name": name, "in": "query", "required": is_required, "schema": schema})
    is_binary = endpoint.types["return"] is bytes
    content = (
        {"application/octet-stream": {}}
        if is_binary
        else {endpoint.content_type: {"schema": schemas["return"]}}
    )
    role_text = f"Role: `{endpoint.role}`." if endpoint.role else ""
    operation: dict[str, Any] = {
        "description": f"{endpoint.description} {role_text}".strip(),
        "parameters": parameters,
        "responses": {
            "200": {"description": "The result.", "content": content},
            "307": {"description": "Repeat the request at the leader's or the pilot's URL."},
            "default": {"description": "An error.", "content": _build_json_content(error_schema)},
        },
    }
    if endpoint.role is None:
        operation["security"] = []
    if "body" in schemas:
        operation["requestBody"] = {"content": _build_json_content(schemas["body"])}
    return operation


def _build_json_content(schema: Any) -> dict[str, Any]:
    return {"application/json": {"schema": schema}}


def _convert_schema(schema: Any) -> Any:
    """Use ECMAScript's anchors in patterns, and plain arrays for uniform tuples, which more tools read."""
    if isinstance(schema, list):
        return list(map(_convert_schema, schema))
    if not isinstance(schema, dict):
        return schema
    converted = {key: _convert_schema(value) for key, value in schema.items()}
    if isinstance(pattern := schema.get("pattern"), str):
        converted["pattern"] = re.sub(r"\A\\A(.*)\\Z\Z", r"^\1$", pattern)
    if (items := converted.get("prefixItems")) and all(item == items[0] for item in items):
        converted["items"] = converted.pop("prefixItems")[0]
    return converted
