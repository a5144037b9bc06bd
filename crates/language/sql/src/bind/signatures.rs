//! Every operator and scalar function that has fixed argument types, under PostgreSQL's name for it.
//!
//! The binder finds them here and nowhere else. `skewproof.functions` lists them, and the comparison
//! with PostgreSQL draws from that list, so a signature is tested as soon as it is added.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use super::functions::{self, Builder};
use super::json::{self, TEXTS};
use crate::Type::{
    BigInt, Boolean, Date, Double, Int, Interval, Numeric, SmallInt, Text, Timestamp, TimestampTz,
};
use crate::{
    Arithmetic, ArrayFunction, Comparison, Element, JsonFunction, MathFunction, Operator,
    TextFunction, TimeFunction, Type,
};

pub(super) const COMPARISONS: [(&str, Comparison); 6] = [
    ("=", Comparison::Equal),
    ("<>", Comparison::NotEqual),
    ("<", Comparison::Less),
    ("<=", Comparison::LessOrEqual),
    (">", Comparison::Greater),
    (">=", Comparison::GreaterOrEqual),
];

const INTEGERS: [Type; 3] = [SmallInt, Int, BigInt];
const NUMBERS: [Type; 5] = [SmallInt, Int, BigInt, Numeric, Double];

pub(super) struct Signature {
    pub takes: Vec<Type>,
    pub returns: Type,
    pub build: Build,
}

/// How a call becomes an expression, once its arguments have the signature's types.
#[derive(Clone, Copy)]
pub(super) enum Build {
    Call(Operator),
    With(Builder),
    /// PostgreSQL has this signature or one like it, and we do not. Without it, a quoted literal
    /// would choose another.
    Refused,
}

#[derive(Default)]
pub(super) struct Signatures(pub BTreeMap<&'static str, Vec<Signature>>);

pub(super) static SIGNATURES: LazyLock<Signatures> = LazyLock::new(|| {
    let mut all = Signatures::default();
    all.comparisons();
    all.arithmetic();
    all.mathematics();
    all.text();
    all.trimming_and_padding();
    all.patterns();
    all.time();
    all.arrays();
    all.json();
    all
});

/// A function's name or an operator's symbol that is bound to `operator` and nothing more.
pub(crate) fn name_of_operator(operator: Operator) -> Option<&'static str> {
    let builds = |it: &Signature| matches!(it.build, Build::Call(built) if built == operator);
    let mut names = SIGNATURES.0.iter();
    names.find_map(|(name, signatures)| signatures.iter().any(builds).then_some(*name))
}

/// Every type, without the precisions of decimals.
pub(super) fn all_types() -> impl Iterator<Item = Type> {
    (Element::ALL.map(Element::ty).into_iter()).chain(Element::ALL.map(Type::Array))
}

impl Signatures {
    /// `names` are synonyms, with spaces between them.
    fn add(&mut self, names: &'static str, takes: &[Type], returns: Type, build: Build) {
        for name in names.split(' ') {
            let takes = takes.to_vec();
            self.0.entry(name).or_default().push(Signature {
                takes,
                returns,
                build,
            });
        }
    }

    fn comparisons(&mut self) {
        for (symbol, comparison) in COMPARISONS {
            for ty in all_types() {
                self.add(
                    symbol,
                    &[ty, ty],
                    Boolean,
                    Build::Call(Operator::Compare(comparison)),
                );
            }
        }
    }

    fn json(&mut self) {
        for key in [Text, Int] {
            let member = Build::Call(Operator::JsonMember);
            self.add("->", &[Type::Jsonb, key], Type::Jsonb, member);
            self.add("->>", &[Type::Jsonb, key], Text, member);
            self.add("-> ->>", &[Text, key], Text, Build::Refused);
        }
        let (call, document) = (
            |function| Build::Call(Operator::Json(function)),
            Type::Jsonb,
        );
        self.add("@>", &[document; 2], Boolean, call(JsonFunction::Contains));
        self.add(
            "<@",
            &[document; 2],
            Boolean,
            Build::With(json::is_contained),
        );
        for ty in Element::ALL.map(Type::Array) {
            self.add("@> <@", &[ty; 2], Boolean, Build::Refused);
        }
        self.add("?", &[document, Text], Boolean, Build::With(json::has_key));
        self.add(
            "?|",
            &[document, TEXTS],
            Boolean,
            call(JsonFunction::HasAny),
        );
        self.add(
            "?&",
            &[document, TEXTS],
            Boolean,
            call(JsonFunction::HasAll),
        );
        self.add("#>", &[document, TEXTS], document, call(JsonFunction::Path));
        self.add("#>>", &[document, TEXTS], Text, call(JsonFunction::Path));
        self.add("#> #>>", &[Text, TEXTS], Text, Build::Refused);
        self.add(
            "jsonb_typeof",
            &[document],
            Text,
            call(JsonFunction::TypeOf),
        );
        self.add(
            "jsonb_array_length",
            &[document],
            Int,
            Build::With(json::array_length),
        );
    }

    fn arithmetic(&mut self) {
        use Arithmetic::{Add, Divide, Multiply, Remainder, Subtract};
        let arithmetic = |operator| Build::Call(Operator::Arithmetic(operator));
        for ty in NUMBERS.into_iter().chain([Interval]) {
            self.add("+", &[ty, ty], ty, arithmetic(Add));
            self.add("-", &[ty, ty], ty, arithmetic(Subtract));
            self.add("-", &[ty], ty, math(MathFunction::Negate));
            let factor = if ty == Interval { Double } else { ty };
            self.add("*", &[ty, factor], ty, arithmetic(Multiply));
            self.add("/", &[ty, factor], ty, arithmetic(Divide));
        }
        self.add(
            "*",
            &[Double, Interval],
            Interval,
            Build::With(functions::scaled_interval),
        );
        for ty in NUMBERS {
            self.add("+", &[ty], ty, Build::With(functions::converted));
            self.add("abs", &[ty], ty, math(MathFunction::Abs));
        }
        for ty in INTEGERS.into_iter().chain([Numeric]) {
            self.add("% mod", &[ty, ty], ty, arithmetic(Remainder));
        }
        for ty in INTEGERS {
            self.add("&", &[ty, ty], ty, math(MathFunction::BitAnd));
            self.add("|", &[ty, ty], ty, math(MathFunction::BitOr));
            self.add("#", &[ty, ty], ty, math(MathFunction::BitXor));
            self.add("~", &[ty], ty, math(MathFunction::BitNot));
            self.add("<<", &[ty, Int], ty, math(MathFunction::ShiftLeft));
            self.add(">>", &[ty, Int], ty, math(MathFunction::ShiftRight));
        }
    }

    fn mathematics(&mut self) {
        use MathFunction::*;
        for ty in [Numeric, Double] {
            let of_one = [
                ("sign", Sign),
                ("ceil ceiling", Ceil),
                ("floor", Floor),
                ("round", Round),
                ("trunc", Trunc),
                ("sqrt", Sqrt),
                ("exp", Exp),
                ("ln", Ln),
                ("log log10", Log),
            ];
            for (names, function) in of_one {
                self.add(names, &[ty], ty, math(function));
            }
            self.add("^ power pow", &[ty, ty], ty, math(Power));
            self.add("width_bucket", &[ty, ty, ty, Int], Int, math(WidthBucket));
        }
        self.add("round", &[Numeric, Int], Numeric, math(Round));
        self.add("trunc", &[Numeric, Int], Numeric, math(Trunc));
        self.add("trunc", &[Text], Text, Build::Refused);
        self.add("log", &[Numeric, Numeric], Numeric, math(Log));
        self.add("div", &[Numeric, Numeric], Numeric, math(Div));
        self.add("scale", &[Numeric], Int, math(Scale));
        let of_angles = [
            ("sin", Sin),
            ("cos", Cos),
            ("tan", Tan),
            ("asin", Asin),
            ("acos", Acos),
            ("atan", Atan),
            ("degrees", Degrees),
            ("radians", Radians),
        ];
        for (name, function) in of_angles {
            self.add(name, &[Double], Double, math(function));
        }
        self.add("atan2", &[Double, Double], Double, math(Atan));
        self.add("pi", &[], Double, Build::With(functions::pi));
    }

    fn text(&mut self) {
        use TextFunction::*;
        self.add("||", &[Text, Text], Text, text(Concat));
        for ty in Element::ALL
            .map(Element::ty)
            .into_iter()
            .filter(|&ty| ty != Text)
        {
            self.add(
                "||",
                &[Text, ty],
                Text,
                Build::With(functions::concatenated),
            );
            self.add(
                "||",
                &[ty, Text],
                Text,
                Build::With(functions::concatenated),
            );
        }
        let of_one = [
            ("lower", Lower),
            ("upper", Upper),
            ("initcap", InitCap),
            ("reverse", Reverse),
            ("md5", Md5),
            ("quote_ident", QuoteIdentifier),
            ("quote_literal", QuoteLiteral),
        ];
        for (name, function) in of_one {
            self.add(name, &[Text], Text, text(function));
        }
        self.add(
            "length char_length character_length",
            &[Text],
            Int,
            text(Length),
        );
        self.add("octet_length", &[Text], Int, text(OctetLength));
        self.add("ascii", &[Text], Int, text(CodePoint));
        self.add("substring substr", &[Text, Int], Text, text(Substring));
        self.add("substring substr", &[Text, Int, Int], Text, text(Substring));
        self.add("left", &[Text, Int], Text, text(Left));
        self.add("right", &[Text, Int], Text, text(Right));
        self.add("repeat", &[Text, Int], Text, text(Repeat));
        self.add("strpos", &[Text, Text], Int, text(Position));
        self.add("starts_with", &[Text, Text], Boolean, text(StartsWith));
        self.add("replace", &[Text, Text, Text], Text, text(Replace));
        self.add("translate", &[Text, Text, Text], Text, text(Translate));
        self.add("split_part", &[Text, Text, Int], Text, text(SplitPart));
    }

    fn trimming_and_padding(&mut self) {
        use TextFunction::{PadEnd, PadStart, TrimEnd, TrimStart};
        for takes in [&[Text][..], &[Text, Text]] {
            self.add(
                "ltrim",
                takes,
                Text,
                Build::With(|args, _| functions::trim(&[TrimStart], args)),
            );
            self.add(
                "rtrim",
                takes,
                Text,
                Build::With(|args, _| functions::trim(&[TrimEnd], args)),
            );
            self.add(
                "btrim",
                takes,
                Text,
                Build::With(|args, _| functions::trim(&[TrimStart, TrimEnd], args)),
            );
        }
        for takes in [&[Text, Int][..], &[Text, Int, Text]] {
            self.add(
                "lpad",
                takes,
                Text,
                Build::With(|args, _| functions::with_default(PadStart, args, 3, " ")),
            );
            self.add(
                "rpad",
                takes,
                Text,
                Build::With(|args, _| functions::with_default(PadEnd, args, 3, " ")),
            );
        }
    }

    fn patterns(&mut self) {
        use TextFunction::{Extract, Like, Matches, ReplaceMatches};
        let both = [Text, Text];
        self.add("~~", &both, Boolean, text(Like(Some('\\'))));
        self.add(
            "~~*",
            &both,
            Boolean,
            Build::With(|args, _| functions::like(args, Some('\\'), true)),
        );
        self.add("~", &both, Boolean, text(Matches { ignore_case: false }));
        self.add("~*", &both, Boolean, text(Matches { ignore_case: true }));
        self.add(
            "!~~",
            &both,
            Boolean,
            Build::With(|args, _| functions::negated("~~", args)),
        );
        self.add(
            "!~~*",
            &both,
            Boolean,
            Build::With(|args, _| functions::negated("~~*", args)),
        );
        self.add(
            "!~",
            &both,
            Boolean,
            Build::With(|args, _| functions::negated("~", args)),
        );
        self.add(
            "!~*",
            &both,
            Boolean,
            Build::With(|args, _| functions::negated("~*", args)),
        );
        self.add("substring", &both, Text, text(Extract));
        for takes in [&both[..], &[Text; 3]] {
            self.add(
                "regexp_match",
                takes,
                TEXTS,
                Build::With(functions::match_groups),
            );
        }
        self.add("substring", &[Text; 3], Text, Build::Refused);
        for takes in [&[Text; 3][..], &[Text; 4]] {
            self.add(
                "regexp_replace",
                takes,
                Text,
                Build::With(|args, _| functions::with_default(ReplaceMatches, args, 4, "")),
            );
        }
    }

    fn time(&mut self) {
        use TimeFunction::{Age, Bin, Difference, Format, FromEpoch, MakeDate, Parse};
        let time = |function| Build::Call(Operator::Time(function));
        let steps = [
            (Date, Int, Date),
            (Date, Interval, Timestamp),
            (Timestamp, Interval, Timestamp),
            (TimestampTz, Interval, TimestampTz),
        ];
        for (start, step, end) in steps {
            self.add("+", &[start, step], end, Build::With(functions::later));
            self.add("+", &[step, start], end, Build::With(functions::later));
            self.add("-", &[start, step], end, Build::With(functions::earlier));
        }
        self.add("-", &[Date, Date], Int, time(Difference));
        for ty in [Timestamp, TimestampTz] {
            self.add("-", &[ty, ty], Interval, time(Difference));
            self.add("age", &[ty, ty], Interval, time(Age));
            self.add(
                "date_trunc",
                &[Text, ty],
                ty,
                Build::With(functions::date_trunc),
            );
            self.add("date_bin", &[Interval, ty, ty], ty, time(Bin));
            self.add("to_char", &[ty, Text], Text, time(Format));
            self.add("date", &[ty], Date, Build::With(functions::converted));
        }
        for ty in [Date, Timestamp, TimestampTz, Interval] {
            self.add(
                "extract",
                &[Text, ty],
                Numeric,
                Build::With(functions::extract),
            );
            self.add(
                "date_part",
                &[Text, ty],
                Double,
                Build::With(functions::extract),
            );
        }
        self.add(
            "date_trunc",
            &[Text, TimestampTz, Text],
            TimestampTz,
            Build::With(functions::date_trunc),
        );
        self.add(
            "timezone",
            &[Text, Timestamp],
            TimestampTz,
            Build::With(functions::at_zone),
        );
        self.add(
            "timezone",
            &[Text, TimestampTz],
            Timestamp,
            Build::With(functions::at_zone),
        );
        self.add("to_timestamp", &[Double], TimestampTz, time(FromEpoch));
        self.add("make_date", &[Int; 3], Date, time(MakeDate));
        self.add("date_trunc", &[Text, Interval], Interval, Build::Refused);
        self.add("to_timestamp", &[Text, Text], TimestampTz, time(Parse));
        self.add("to_date", &[Text, Text], Date, time(Parse));
        for ty in [Interval, Double] {
            self.add("to_char", &[ty, Text], Text, Build::Refused);
        }
    }

    fn arrays(&mut self) {
        use ArrayFunction::{Cardinality, FromText, Lower, Position, ToText, Upper};
        let array = |function| Build::Call(Operator::Array(function));
        for element in Element::ALL {
            let ty = Type::Array(element);
            self.add("cardinality", &[ty], Int, array(Cardinality));
            self.add("array_lower", &[ty, Int], Int, array(Lower));
            self.add("array_upper array_length", &[ty, Int], Int, array(Upper));
            self.add("array_position", &[ty, element.ty()], Int, array(Position));
            self.add("array_to_string", &[ty, Text], Text, array(ToText));
            self.add("array_to_string", &[ty, Text, Text], Text, array(ToText));
            self.add("||", &[ty, ty], ty, array(ArrayFunction::Concat));
            for takes in [[ty, element.ty()], [element.ty(), ty]] {
                self.add("||", &takes, ty, Build::Refused);
            }
        }
        self.add(
            "string_to_array",
            &[Text, Text],
            Type::Array(Element::Text),
            array(FromText),
        );
        let parts = array(ArrayFunction::NameParts);
        self.add("parse_ident", &[Text], Type::Array(Element::Text), parts);
    }
}

fn math(function: MathFunction) -> Build {
    Build::Call(Operator::Math(function))
}

fn text(function: TextFunction) -> Build {
    Build::Call(Operator::Text(function))
}
