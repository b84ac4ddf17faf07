//! Describes each kind of operation as a schema of its own, so that generated clients have a type for each.

use std::borrow::Cow;

use attestlog_types::REFERENCE_PATTERN;
use utoipa::openapi::schema::{Discriminator, Object, ObjectBuilder, OneOfBuilder, Schema, Type};
use utoipa::openapi::{Ref, RefOr};
use utoipa::{PartialSchema, ToSchema};

use super::fields::{COMMON_FIELDS, Kind, OperationFields};

/// An item of `POST /v1/transfers`, which needs no `kind`.
pub(super) struct Transfer;

impl PartialSchema for Transfer {
    fn schema() -> RefOr<Schema> {
        describe_fields(Kind::Transfer).into()
    }
}

impl ToSchema for Transfer {
    fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
        OperationFields::schemas(schemas);
    }
}

/// An item of `POST /v1/operations`.
pub(super) struct AnyOperation;

impl PartialSchema for AnyOperation {
    fn schema() -> RefOr<Schema> {
        let references = Kind::ALL.map(|kind| Ref::from_schema_name(get_schema_name(kind)));
        let names = Kind::ALL.map(|kind| kind.get_fields().0);
        let mapping =
            names.into_iter().zip(references.iter().map(|reference| reference.ref_location.clone()));
        let schema = OneOfBuilder::new().discriminator(Some(Discriminator::with_mapping("kind", mapping)));
        references.into_iter().fold(schema, OneOfBuilder::item).into()
    }
}

impl ToSchema for AnyOperation {
    fn name() -> Cow<'static, str> {
        "Operation".into()
    }

    fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
        OperationFields::schemas(schemas);
        for kind in Kind::ALL {
            let tag = ObjectBuilder::new().schema_type(Type::String).enum_values(Some([kind.get_fields().0]));
            let schema = ObjectBuilder::from(describe_fields(kind)).property("kind", tag).required("kind");
            schemas.push((get_schema_name(kind), schema.into()));
        }
    }
}

fn get_schema_name(kind: Kind) -> String {
    format!("{kind:?}Operation")
}

fn describe_fields(kind: Kind) -> Object {
    let RefOr::T(Schema::Object(mut object)) = OperationFields::schema() else {
        unreachable!("the schema of a struct is an object")
    };
    let (_, required, optional) = kind.get_fields();
    let is_used = |name: &str| [required, optional, &COMMON_FIELDS].iter().any(|names| names.contains(&name));
    object.properties.retain(|name, _| is_used(name));
    object.required = required.iter().map(|name| name.to_string()).collect();
    if let Some(RefOr::T(Schema::Object(reference))) = object.properties.get_mut("reference") {
        reference.pattern = Some(REFERENCE_PATTERN.into());
    }
    object
}
