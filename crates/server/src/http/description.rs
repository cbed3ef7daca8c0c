//! Corrects what `utoipa` cannot be told about the OpenAPI description.

use serde_json::{Map, Value, json};
use utoipa::openapi::OpenApi;

/// An alias such as `Slot` becomes a schema with one of these names, which code generators would make a type of.
const PRIMITIVES: [&str; 4] = ["u8", "u16", "u32", "u64"];

pub(super) fn to_json(description: &OpenApi) -> String {
    let mut root = serde_json::to_value(description).expect("the description is JSON");
    for name in PRIMITIVES {
        let schemas = root["components"]["schemas"].as_object_mut();
        if let Some(Value::Object(primitive)) = schemas.and_then(|schemas| schemas.remove(name)) {
            let reference = format!("#/components/schemas/{name}");
            visit(&mut root, &|schema| {
                if let Some(schema) = schema.as_object_mut()
                    && schema.get("$ref").is_some_and(|target| *target == reference)
                {
                    schema.remove("$ref");
                    schema.extend(primitive.clone());
                }
            });
        }
    }
    visit(&mut root, &mark_unsigned);
    if let Some(schemas) = root["components"]["schemas"].as_object_mut() {
        name_variants(schemas);
    }
    root["paths"]["/v1/transfers/stream"]["post"]["requestBody"]["required"] = false.into();
    root.to_string()
}

/// Gives each variant of an enum a schema of its own, such as `FinalityOneRound`. Code generators invent names for the unnamed,
/// and those collide.
fn name_variants(schemas: &mut Map<String, Value>) {
    let mut named = Vec::new();
    for (parent, schema) in schemas.iter_mut() {
        for variant in schema.get_mut("oneOf").and_then(Value::as_array_mut).into_iter().flatten() {
            let Some(tag) = tag_of(variant) else { continue };
            let words = tag.split('_').map(|word| word[..1].to_uppercase() + &word[1..]);
            let name = parent.clone() + &String::from_iter(words);
            let reference = json!({ "$ref": format!("#/components/schemas/{name}") });
            named.push((name, std::mem::replace(variant, reference)));
        }
    }
    for (name, variant) in named {
        assert!(schemas.insert(name.clone(), variant).is_none(), "two schemas are named {name}");
    }
}

/// A variant's name in JSON: the one value of its tag field, or else its one field.
fn tag_of(variant: &Value) -> Option<&str> {
    if let Some(parts) = variant["allOf"].as_array() {
        return parts.iter().find_map(tag_of);
    }
    let tag = variant["properties"].as_object()?.values().find_map(|field| field["enum"][0].as_str());
    tag.or(variant["required"][0].as_str())
}

/// `int64` would promise a client that no number reaches 2^63.
fn mark_unsigned(schema: &mut Value) {
    if let Some(format @ ("int32" | "int64")) = schema["format"].as_str()
        && schema["minimum"].as_f64().is_some_and(|minimum| minimum >= 0.0)
    {
        schema["format"] = format!("u{format}").into();
    }
}

fn visit(value: &mut Value, change: &impl Fn(&mut Value)) {
    change(value);
    match value {
        Value::Object(fields) => fields.values_mut().for_each(|field| visit(field, change)),
        Value::Array(items) => items.iter_mut().for_each(|item| visit(item, change)),
        _ => {}
    }
}
