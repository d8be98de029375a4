//! A serializer that names each value by the way to it. JSON would lose a float's bits, and refuse most keys of a map.

use std::fmt::Display;

use serde::ser::{self, Serialize};
use serde_json::Error;

use super::Fields;

type Done = Result<(), Error>;

pub fn flatten<T: Serialize + ?Sized>(fields: &mut Fields, name: String, value: &T) {
    if let Err(error) = value.serialize(Place::new(fields, name.clone())) {
        fields.add_text(name, format_args!("({error})"));
    }
}

struct Place<'a> {
    fields: &'a mut Fields,
    name: String,
    /// How many items or members it has had.
    count: usize,
    /// In a map, the key of the next value.
    key: String,
}

impl Place<'_> {
    fn new(fields: &mut Fields, name: String) -> Place<'_> {
        Place { fields, name, count: 0, key: String::new() }
    }

    fn leaf(self, value: impl Display) -> Done {
        self.fields.add_text(self.name, value);
        Ok(())
    }

    fn dotted(&self, member: &str) -> String {
        if self.name.is_empty() { member.into() } else { format!("{}.{member}", self.name) }
    }

    fn variant(self, variant: &str) -> Result<Self, Error> {
        Ok(Place { name: self.dotted(variant), ..self })
    }

    fn inner<T: Serialize + ?Sized>(&mut self, name: String, value: &T) -> Done {
        self.count += 1;
        value.serialize(Place::new(self.fields, name))
    }

    /// Or an empty list could not be told from none.
    fn close(self) -> Done {
        if self.count == 0 { self.leaf("empty") } else { Ok(()) }
    }
}

macro_rules! leaves {
    ($($method:ident $type:ty),*) => {$(
        fn $method(self, value: $type) -> Done {
            self.leaf(format_args!("{value:?}"))
        }
    )*};
}

macro_rules! floats {
    ($($method:ident $type:ty),*) => {$(
        fn $method(self, value: $type) -> Done {
            match value.is_nan() {
                true => self.leaf(format_args!("NaN {:#x}", value.to_bits())),
                false => self.leaf(format_args!("{value:?}")),
            }
        }
    )*};
}

impl ser::Serializer for Place<'_> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    leaves!(serialize_i8 i8, serialize_i16 i16, serialize_i32 i32, serialize_i64 i64, serialize_i128 i128);
    leaves!(serialize_u8 u8, serialize_u16 u16, serialize_u32 u32, serialize_u64 u64, serialize_u128 u128);
    leaves!(serialize_bool bool, serialize_char char, serialize_str &str);
    floats!(serialize_f32 f32, serialize_f64 f64);

    fn serialize_bytes(self, bytes: &[u8]) -> Done {
        self.collect_seq(bytes)
    }

    fn serialize_none(self) -> Done {
        self.leaf("None")
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        value.serialize(self)
    }

    fn serialize_unit(self) -> Done {
        self.leaf("()")
    }

    fn serialize_unit_struct(self, name: &str) -> Done {
        self.leaf(name)
    }

    fn serialize_unit_variant(self, _: &str, _: u32, variant: &str) -> Done {
        self.leaf(variant)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Done {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T>(self, _: &str, _: u32, variant: &str, value: &T) -> Done
    where
        T: Serialize + ?Sized,
    {
        value.serialize(self.variant(variant)?)
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_tuple(self, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_tuple_variant(self, _: &str, _: u32, it: &str, _: usize) -> Result<Self, Error> {
        self.variant(it)
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_struct(self, _: &str, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_struct_variant(self, _: &str, _: u32, it: &str, _: usize) -> Result<Self, Error> {
        self.variant(it)
    }
}

macro_rules! lists {
    ($($trait:ident $method:ident),*) => {$(
        impl ser::$trait for Place<'_> {
            type Ok = ();
            type Error = Error;
            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
                self.inner(format!("{}[{}]", self.name, self.count), value)
            }
            fn end(self) -> Done {
                self.close()
            }
        }
    )*};
}
lists!(SerializeSeq serialize_element, SerializeTuple serialize_element);
lists!(SerializeTupleStruct serialize_field, SerializeTupleVariant serialize_field);

macro_rules! structs {
    ($($trait:ident),*) => {$(
        impl ser::$trait for Place<'_> {
            type Ok = ();
            type Error = Error;
            fn serialize_field<T: Serialize + ?Sized>(&mut self, member: &str, value: &T) -> Done {
                self.inner(self.dotted(member), value)
            }
            fn end(self) -> Done {
                self.close()
            }
        }
    )*};
}
structs!(SerializeStruct, SerializeStructVariant);

impl ser::SerializeMap for Place<'_> {
    type Ok = ();
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Done {
        let mut parts = Fields::default();
        parts.add("", key);
        self.key = Vec::from_iter(parts.iter().map(|(_, value)| value)).join(", ");
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
        self.inner(format!("{}[{}]", self.name, self.key), value)
    }

    fn end(self) -> Done {
        self.close()
    }
}
