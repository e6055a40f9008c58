//! OpenAPI schemas of the public forms. Describe a `RuleSet` field with `#[schema(value_type = Vec<Rule>)]`.

use utoipa::{
    PartialSchema, ToSchema,
    openapi::{
        RefOr,
        schema::{AdditionalProperties, ObjectBuilder, OneOfBuilder, Schema, Type},
    },
};

use crate::{Action, Description, Direction, Id, MacAddress, Rule, fields::Field};

macro_rules! implement_schema {
    ($type:ty, $schema:expr) => {
        impl PartialSchema for $type {
            fn schema() -> RefOr<Schema> {
                Schema::from($schema).into()
            }
        }

        impl ToSchema for $type {}
    };
}

implement_schema!(Id, create_id());
implement_schema!(MacAddress, create_string().pattern(Some("^[0-9a-fA-F]{2}(:[0-9a-fA-F]{2}){5}$")));
implement_schema!(Direction, create_string().enum_values(Some(Direction::ALL.map(Direction::as_str))));
implement_schema!(Action, create_string().enum_values(Some(Action::ALL.map(Action::as_str))));
implement_schema!(Rule, create_rule());

fn create_string() -> ObjectBuilder {
    ObjectBuilder::new().schema_type(Type::String)
}

fn create_id() -> ObjectBuilder {
    create_string().pattern(Some("^[a-z0-9][a-z0-9._-]{0,127}$"))
}

fn create_integer(maximum: u32, description: &str) -> ObjectBuilder {
    ObjectBuilder::new()
        .schema_type(Type::Integer)
        .minimum(Some(0))
        .maximum(Some(maximum))
        .description(Some(description))
}

fn create_rule() -> ObjectBuilder {
    let rule = ObjectBuilder::new()
        .description(Some("A firewall rule. An omitted match field matches anything."))
        .additional_properties(Some(AdditionalProperties::FreeForm(false)));
    let rule = Field::ALL.into_iter().fold(rule, |rule, (field, name)| rule.property(name, create_property(field)));
    [Field::Id, Field::Priority, Field::Direction, Field::Action]
        .into_iter()
        .fold(rule, |rule, field| rule.required(field.get_name()))
}

fn create_property(field: Field) -> RefOr<Schema> {
    let schema: Schema = match field {
        Field::Id => return Id::schema(),
        Field::Direction => return Direction::schema(),
        Field::Action => return Action::schema(),
        Field::Priority => create_integer(u32::MAX, "The lowest value wins; deny wins a tie.").into(),
        Field::Protocol => OneOfBuilder::new()
            .item(create_string().pattern(Some("^(tcp|udp|sctp|icmp|icmpv6|any|[0-9]{1,3})$")))
            .item(create_integer(u8::MAX.into(), "An IP protocol number."))
            .into(),
        Field::Source | Field::Destination => create_string()
            .description(Some("An address, or a prefix without host bits. It limits the rule to its address family."))
            .examples(["203.0.113.0/24"])
            .into(),
        Field::SourceSet | Field::DestinationSet => create_id()
            .description(Some("The id of an address set, in place of an address. An empty set matches nothing."))
            .into(),
        Field::SourceGroup | Field::DestinationGroup => create_id()
            .description(Some("The id of a policy, in place of an address: the addresses of the VMs that have it attached, in the tenant of the filtered VM."))
            .into(),
        Field::Description => create_string()
            .description(Some(format!("Any text of up to {} bytes in UTF-8.", Description::MAX_BYTES)))
            .max_length(Some(Description::MAX_BYTES))
            .into(),
        Field::Log => ObjectBuilder::new()
            .schema_type(Type::Boolean)
            .description(Some("Whether the hosts' flow logs report the flows that the rule decides. Not for pass."))
            .into(),
        Field::SourcePorts | Field::DestinationPorts => OneOfBuilder::new()
            .description(Some("Only with protocol tcp, udp or sctp."))
            .item(create_string().pattern(Some("^[0-9]{1,5}(-[0-9]{1,5})?$")).examples(["1024-65535"]))
            .item(create_integer(u16::MAX.into(), "One port."))
            .into(),
        Field::IcmpType | Field::IcmpCode => {
            create_integer(u8::MAX.into(), "Only with protocol icmp or icmpv6.").into()
        }
    };
    schema.into()
}
