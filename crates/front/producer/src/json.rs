//! Keeps NaN and the infinities in JSON, which has no numbers for them.
//!
//! `serde_json` writes them as `null`. A gateway reads them from strings, so [`Faithful`] passes a
//! record through unchanged, except that it turns those numbers into their names.

use serde::ser::{self, Serialize, Serializer};

/// Wraps a value, a serializer, or the serializer of a value's parts.
pub struct Faithful<T>(pub T);

impl<T: Serialize + ?Sized> Serialize for Faithful<&T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(Faithful(serializer))
    }
}

/// The name of a number that is not finite.
fn name(number: f64) -> Option<&'static str> {
    match number {
        f64::INFINITY => Some("Infinity"),
        f64::NEG_INFINITY => Some("-Infinity"),
        _ => number.is_nan().then_some("NaN"),
    }
}

/// Methods that write a value with no parts.
macro_rules! plain {
    ($($method:ident($($argument:ident: $ty:ty),*);)*) => {$(
        fn $method(self, $($argument: $ty),*) -> Result<S::Ok, S::Error> {
            self.0.$method($($argument),*)
        }
    )*};
}

/// Methods that write a value with one part.
macro_rules! wrappers {
    ($($method:ident($($argument:ident: $ty:ty),*);)*) => {$(
        fn $method<T>(self, $($argument: $ty,)* part: &T) -> Result<S::Ok, S::Error>
        where
            T: Serialize + ?Sized,
        {
            self.0.$method($($argument,)* &Faithful(part))
        }
    )*};
}

/// Methods that begin a value with several parts.
macro_rules! compounds {
    ($($method:ident($($argument:ident: $ty:ty),*) -> $parts:ident;)*) => {$(
        type $parts = Faithful<S::$parts>;

        fn $method(self, $($argument: $ty),*) -> Result<Self::$parts, S::Error> {
            self.0.$method($($argument),*).map(Faithful)
        }
    )*};
}

impl<S: Serializer> Serializer for Faithful<S> {
    type Ok = S::Ok;
    type Error = S::Error;

    fn serialize_f32(self, number: f32) -> Result<S::Ok, S::Error> {
        match name(number.into()) {
            Some(name) => self.0.serialize_str(name),
            None => self.0.serialize_f32(number),
        }
    }

    fn serialize_f64(self, number: f64) -> Result<S::Ok, S::Error> {
        match name(number) {
            Some(name) => self.0.serialize_str(name),
            None => self.0.serialize_f64(number),
        }
    }

    plain! {
        serialize_bool(value: bool);
        serialize_i8(value: i8);
        serialize_i16(value: i16);
        serialize_i32(value: i32);
        serialize_i64(value: i64);
        serialize_i128(value: i128);
        serialize_u8(value: u8);
        serialize_u16(value: u16);
        serialize_u32(value: u32);
        serialize_u64(value: u64);
        serialize_u128(value: u128);
        serialize_char(value: char);
        serialize_str(value: &str);
        serialize_bytes(value: &[u8]);
        serialize_none();
        serialize_unit();
        serialize_unit_struct(name: &'static str);
        serialize_unit_variant(name: &'static str, index: u32, variant: &'static str);
    }

    wrappers! {
        serialize_some();
        serialize_newtype_struct(name: &'static str);
        serialize_newtype_variant(name: &'static str, index: u32, variant: &'static str);
    }

    compounds! {
        serialize_seq(len: Option<usize>) -> SerializeSeq;
        serialize_tuple(len: usize) -> SerializeTuple;
        serialize_tuple_struct(name: &'static str, len: usize) -> SerializeTupleStruct;
        serialize_tuple_variant(name: &'static str, index: u32, variant: &'static str, len: usize)
            -> SerializeTupleVariant;
        serialize_map(len: Option<usize>) -> SerializeMap;
        serialize_struct(name: &'static str, len: usize) -> SerializeStruct;
        serialize_struct_variant(name: &'static str, index: u32, variant: &'static str, len: usize)
            -> SerializeStructVariant;
    }
}

/// The traits that write the parts of a value.
macro_rules! parts {
    ($($parts:ident { $($method:ident($($argument:ident: $ty:ty),*)),* })*) => {$(
        impl<S: ser::$parts> ser::$parts for Faithful<S> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(fn $method<T>(&mut self, $($argument: $ty,)* part: &T) -> Result<(), S::Error>
            where
                T: Serialize + ?Sized,
            {
                self.0.$method($($argument,)* &Faithful(part))
            })*

            fn end(self) -> Result<S::Ok, S::Error> {
                self.0.end()
            }
        }
    )*};
}

parts! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key(), serialize_value() }
    SerializeStruct { serialize_field(name: &'static str) }
    SerializeStructVariant { serialize_field(name: &'static str) }
}
