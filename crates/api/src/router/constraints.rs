//! Narrows the generated OpenAPI description, so that generated clients are exact and send only valid values.
//! The rules go by type and name, so they also cover routes that are added later.

use serde_json::{Map, Value, json};

use crate::json::MAX_SAFE_INTEGER;

const UUID_V7_PATTERN: &str =
    "^[0-9a-fA-F]{8}-[0-9a-fA-F]{4}-7[0-9a-fA-F]{3}-[89abAB][0-9a-fA-F]{3}-[0-9a-fA-F]{12}$";
const TIME_PATTERN: &str = "^[0-9]{4}-[0-9]{2}-[0-9]{2}T[0-9]{2}:[0-9]{2}:[0-9]{2}(\\.[0-9]+)?\
    (Z|[+-][0-9]{2}:[0-9]{2})$";

pub(super) fn add_constraints(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(add_constraints),
        Value::Object(object) => {
            constrain_parameter(object);
            constrain_schema(object);
            // Generators skip, with a warning, a route whose body has no schema.
            if let Some(content) = object.get_mut("application/octet-stream") {
                content["schema"] = json!({"type": "string", "format": "binary"});
            }
            object.values_mut().for_each(add_constraints);
        }
        _ => {}
    }
}

/// Adds the fields of accounts and holds to a statement and a balance as optional ones, which utoipa cannot derive.
pub(super) fn add_optional_fields(description: &mut Value) {
    let schemas = &mut description["components"]["schemas"];
    let get_fields =
        |name| schemas.get(name).and_then(|it| it["properties"].as_object().cloned()).unwrap_or_default();
    let [account, hold] = ["AccountFields", "HoldFields"].map(get_fields);
    for (name, fields) in
        [("StatementDocument", account.clone()), ("StatementDocument", hold), ("AccountBalance", account)]
    {
        if let Some(Value::Object(properties)) = schemas.pointer_mut(&format!("/{name}/properties")) {
            properties.extend(fields);
        }
    }
    if let Some(Value::Array(required)) = schemas.pointer_mut("/AccountBalance/required") {
        required.extend(["currency", "balance"].map(Value::from));
    }
}

fn constrain_parameter(parameter: &mut Map<String, Value>) {
    let name = parameter.get("name").and_then(Value::as_str).map(str::to_owned);
    let Some(schema) = parameter.get_mut("schema").filter(|schema| schema["format"] == "int64") else {
        return;
    };
    match name.as_deref() {
        Some("id") => *schema = json!({"$ref": "#/components/schemas/Decimal"}),
        Some("limit") => schema["minimum"] = 1.into(),
        _ => {}
    }
}

fn constrain_schema(schema: &mut Map<String, Value>) {
    let (keyword, constraint) = match schema.get("format").and_then(Value::as_str) {
        // Heights, positions, views and durations. At 25,000 entries/s a position gets there in 11,000 years.
        Some("int64") => ("maximum", MAX_SAFE_INTEGER.into()),
        Some("uuid") => ("pattern", UUID_V7_PATTERN.into()),
        Some("date-time") => ("pattern", TIME_PATTERN.into()),
        _ => return,
    };
    schema.entry(keyword).or_insert(constraint);
}
