//! Every value is one 64-bit word, so rows have a fixed width and keys compare as integers.
//!
//! A number's word is its bits, arranged so that words order as the numbers do. The lowest 2^32
//! words are set aside: zero is NULL, and the others name *boxed* values, kept in a [`Dictionary`].
//! Text is boxed, and so is a number that is too wide or whose word would fall in that range.
//! Under one dictionary, values of one type are equal exactly when their words are, except that
//! -0 has the word just below that of 0. Only extremes use it: a key has [one zero](of_key_double).

use std::cmp::Ordering;
use std::hash::BuildHasher;
use std::hint::select_unpredictable;
use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};

use hashbrown::HashTable;
use skewproof_hash::Mixer;
use skewproof_query::{Type, Value};

use crate::storage::RowSet;

pub(crate) type Word = u64;

pub(crate) const NULL: Word = 0;
pub(crate) const SIGN: u64 = 1 << 63;
pub(crate) const INFINITY: i64 = f64::INFINITY.to_bits().cast_signed();
const CHUNK: usize = 1024;
/// Stands in for every chunk whose values have all been dropped. A write makes a copy of it.
static EMPTY_CHUNK: LazyLock<Arc<Vec<Value>>> =
    LazyLock::new(|| Arc::new(vec![Value::Null; CHUNK]));

/// Whether the word is a value by itself: neither NULL nor boxed.
#[inline]
pub(crate) fn is_plain(word: Word) -> bool {
    word >> 32 != 0
}

/// Whether all are, by steps that the compiler can do in vectors.
#[inline]
pub(crate) fn are_plain(words: impl Iterator<Item = Word>) -> bool {
    words.fold(0, |borrows, word| borrows | (word >> 32).wrapping_sub(1)) & SIGN == 0
}

#[inline]
pub(crate) fn is_boxed(word: Word) -> bool {
    word != NULL && !is_plain(word)
}

/// Whether a column of this type may ever hold a boxed value.
pub(crate) fn can_be_boxed(ty: Type) -> bool {
    !matches!(ty, Type::Boolean | Type::Date | Type::Double | Type::Real)
}

/// Whether the plain words of a type are integers, from which fingerprints and scores follow
/// directly.
pub(crate) fn is_integer(ty: Type) -> bool {
    use Type::{BigInt, Date, Int, Timestamp, TimestampTz};
    matches!(ty, Int | BigInt | Timestamp | TimestampTz | Date)
}

/// An integer's word, which stands for it only if it is plain.
#[inline]
pub(crate) fn of_int(int: i64) -> Word {
    int.cast_unsigned() ^ SIGN
}

/// A double's word, which is always plain. All NaNs share one.
#[inline]
pub(crate) fn of_double(double: f64) -> Word {
    let size = double.abs().to_bits().cast_signed();
    let sign = -(double.to_bits() >> 63).cast_signed();
    of_int(select_unpredictable(
        double.is_nan(),
        INFINITY + 1,
        size ^ sign,
    ))
}

/// The same in a key, where both zeros are 0.
#[inline]
pub(crate) fn of_key_double(double: f64) -> Word {
    of_double(double + 0.0)
}

/// The plain words that stand for values of a type.
pub(crate) fn plain_words(ty: Type) -> Option<RangeInclusive<Word>> {
    Some(match ty {
        Type::Text | Type::Char(_) | Type::Uuid | Type::Jsonb => return None,
        Type::Numeric | Type::Interval | Type::Array(_) => return None,
        Type::Boolean => of_int(0)..=of_int(1),
        Type::SmallInt | Type::Int | Type::Date => {
            of_int(i32::MIN.into())..=of_int(i32::MAX.into())
        }
        Type::Double | Type::Real => of_double(f64::NEG_INFINITY)..=of_double(f64::NAN),
        Type::BigInt | Type::Timestamp | Type::TimestampTz | Type::Decimal { .. } => {
            1 << 32..=Word::MAX
        }
    })
}

fn of_plain(value: &Value) -> Option<Word> {
    let word = match *value {
        Value::Null => return Some(NULL),
        Value::Text(_) | Value::Interval(_) | Value::LongDecimal(_) | Value::Array(_) => {
            return None;
        }
        Value::Double(double) => of_double(double),
        Value::Boolean(flag) => of_int(flag.into()),
        Value::Int(int) | Value::Timestamp(int) | Value::TimestampTz(int) => of_int(int),
        Value::Date(days) => of_int(days.into()),
        Value::Decimal { digits, .. } => of_int(digits.try_into().ok()?),
    };
    is_plain(word).then_some(word)
}

fn of_plain_key(value: &Value) -> Option<Word> {
    match value {
        Value::Double(double) => Some(of_key_double(*double)),
        _ => of_plain(value),
    }
}

/// Whether a column of type `ty` can hold the value as it is.
pub(crate) fn fits(value: &Value, ty: Type) -> bool {
    match (value, ty) {
        (Value::Decimal { scale, .. }, Type::Decimal { .. }) => *scale == ty.scale(),
        (Value::Null, _)
        | (Value::Boolean(_), Type::Boolean)
        | (Value::Int(_), Type::SmallInt | Type::Int | Type::BigInt)
        | (Value::Double(_), Type::Double | Type::Real)
        | (Value::Text(_), Type::Text | Type::Char(_) | Type::Uuid | Type::Jsonb)
        | (Value::Date(_), Type::Date)
        | (Value::Timestamp(_), Type::Timestamp)
        | (Value::TimestampTz(_), Type::TimestampTz) => true,
        _ => false,
    }
}

/// Boxed values by word. A clone shares their memory.
#[derive(Clone, Default)]
pub(crate) struct Boxes {
    chunks: Vec<Arc<Vec<Value>>>,
    len: usize,
}

impl Boxes {
    pub fn len(&self) -> usize {
        self.len
    }

    /// The word's value, if it is boxed.
    #[inline]
    pub fn get(&self, word: Word) -> Option<&Value> {
        is_boxed(word).then(|| {
            let position = word as usize - 1;
            &self.chunks[position / CHUNK][position % CHUNK]
        })
    }

    /// A word for the value, without looking whether it already has one.
    pub fn push(&mut self, value: Value) -> Word {
        if let Some(word) = of_plain(&value) {
            return word;
        }
        if self.len.is_multiple_of(CHUNK) {
            self.chunks.push(Arc::default());
        }
        Arc::make_mut(&mut self.chunks[self.len / CHUNK]).push(value);
        self.len += 1;
        self.len as Word
    }

    fn give_back_empty_chunks(&mut self) {
        for chunk in self.chunks.iter_mut().filter(|it| it.len() == CHUNK) {
            if chunk.iter().all(Value::is_null) {
                *chunk = Arc::clone(&EMPTY_CHUNK);
            }
        }
    }

    /// How many words are in chunks that have been given back.
    fn given_back(&self) -> usize {
        CHUNK
            * self
                .chunks
                .iter()
                .filter(|it| Arc::ptr_eq(it, &EMPTY_CHUNK))
                .count()
    }

    /// Gives a boxed word another value, and returns the one that it had.
    fn replace(&mut self, word: Word, value: Value) -> Value {
        let position = word as usize - 1;
        let chunk = Arc::make_mut(&mut self.chunks[position / CHUNK]);
        std::mem::replace(&mut chunk[position % CHUNK], value)
    }

    #[inline]
    pub fn value(&self, word: Word, ty: Type) -> Value {
        if !is_plain(word) {
            return self.get(word).cloned().unwrap_or(Value::Null);
        }
        let int = (word ^ SIGN).cast_signed();
        match ty {
            Type::SmallInt | Type::Int | Type::BigInt => Value::Int(int),
            Type::Double | Type::Real => Value::Double(if int > INFINITY {
                f64::NAN
            } else {
                f64::from_bits((int ^ int >> 63).cast_unsigned() | !word & SIGN)
            }),
            Type::Boolean => Value::Boolean(int != 0),
            Type::Decimal { scale, .. } => Value::Decimal {
                digits: int.into(),
                scale,
            },
            Type::Date => Value::Date(int as i32),
            Type::Timestamp => Value::Timestamp(int),
            Type::TimestampTz => Value::TimestampTz(int),
            Type::Text | Type::Char(_) | Type::Uuid | Type::Jsonb => Value::Null,
            Type::Numeric | Type::Interval | Type::Array(_) => Value::Null,
        }
    }

    #[inline(never)]
    pub fn compare(&self, a: Word, b: Word, ty: Type) -> Ordering {
        match (self.get(a), self.get(b)) {
            (Some(a), Some(b)) => a.cmp(b),
            _ => self.value(a, ty).cmp(&self.value(b, ty)),
        }
    }
}

/// Gives each boxed value one word.
#[derive(Default)]
pub(crate) struct Dictionary {
    boxes: Boxes,
    /// Hashes and words.
    words: HashTable<(u32, u32)>,
    mixer: Mixer,
    text_bytes: usize,
    /// The words whose values have been dropped.
    free: Vec<u32>,
    new_extremes: usize,
}

impl Dictionary {
    #[inline]
    pub fn boxes(&self) -> &Boxes {
        &self.boxes
    }

    pub fn into_boxes(self) -> Boxes {
        self.boxes
    }

    pub fn bytes(&self) -> usize {
        self.len() * size_of::<Value>()
            + self.spare_bytes()
            + self.words.allocation_size()
            + self.text_bytes
    }

    /// The part of [`Self::bytes`] that later values will take.
    pub fn spare_bytes(&self) -> usize {
        match self.free.len() {
            0 => 0,
            free => (free - self.boxes.given_back()) * size_of::<Value>(),
        }
    }

    /// How many values it holds.
    pub fn len(&self) -> usize {
        self.words.len()
    }

    /// The words of all those values.
    pub fn words(&self) -> RowSet {
        let mut all = RowSet::default();
        self.words
            .iter()
            .for_each(|(_, word)| _ = all.insert(*word));
        all
    }

    /// Drops the values whose words are not in `used`. Later values take those words.
    pub fn retain(&mut self, used: &RowSet) {
        self.new_extremes = 0;
        for (_, word) in self.words.extract_if(|(_, word)| !used.contains(*word)) {
            self.text_bytes -= text_bytes(&self.boxes.replace(word.into(), Value::Null));
            self.free.push(word);
        }
        self.boxes.give_back_empty_chunks();
        // New values then fill the lowest chunks, and let the others empty.
        self.free.sort_unstable_by(|a, b| b.cmp(a));
        (self.words).shrink_to(2 * self.words.len(), |&(hash, _)| widen(hash));
    }

    /// The value's word in a key, unless it would be boxed and has not been seen.
    pub fn find(&self, value: &Value) -> Option<Word> {
        of_plain_key(value).or_else(|| self.find_boxed(self.hash(value), value))
    }

    fn find_boxed(&self, hash: u32, value: &Value) -> Option<Word> {
        // Equal decimals of different scales belong to different columns, and print differently.
        let scale = |value: &Value| match value {
            Value::Decimal { scale, .. } => *scale,
            _ => 0,
        };
        self.search(hash, |known| known == value && scale(known) == scale(value))
    }

    pub fn intern(&mut self, value: &Value) -> Word {
        of_plain_key(value).unwrap_or_else(|| self.intern_boxed(self.hash(value), value))
    }

    fn intern_boxed(&mut self, hash: u32, value: &Value) -> Word {
        (self.find_boxed(hash, value)).unwrap_or_else(|| self.add(hash, value.clone()))
    }

    /// The words of values that are all boxed. Their places in the table are first touched in a loop
    /// of its own, so that the waits for memory overlap.
    pub fn intern_all<'a>(&mut self, values: impl Iterator<Item = &'a Value>) -> Vec<Word> {
        let hashed = Vec::from_iter(values.map(|value| (self.hash(value), value)));
        for &(hash, _) in &hashed {
            std::hint::black_box(self.words.find(widen(hash), |known| known.0 == hash));
        }
        let words = hashed.into_iter();
        Vec::from_iter(words.map(|(hash, value)| self.intern_boxed(hash, value)))
    }

    /// The same for a value that competes to be a minimum, a maximum or the least failure. Of it and
    /// the value that it meets, one may be left unused.
    pub fn intern_extreme(&mut self, value: &Value) -> Word {
        let before = self.len();
        let word = of_plain(value).unwrap_or_else(|| self.intern(value));
        self.new_extremes += self.len() - before;
        word
    }

    /// How many values [`Self::intern_extreme`] has added since [`Self::retain`].
    pub fn new_extremes(&self) -> usize {
        self.new_extremes
    }

    /// Allocates only if the text is new.
    pub fn intern_text(&mut self, text: &str) -> Word {
        let hash = self.mixer.hash_one(text) as u32;
        self.search(
            hash,
            |known| matches!(known, Value::Text(known) if **known == *text),
        )
        .unwrap_or_else(|| self.add(hash, text.into()))
    }

    fn search(&self, hash: u32, is_it: impl Fn(&Value) -> bool) -> Option<Word> {
        let found = self.words.find(widen(hash), |&(known, word)| {
            known == hash && self.boxes.get(word.into()).is_some_and(&is_it)
        });
        found.map(|&(_, word)| word.into())
    }

    fn add(&mut self, hash: u32, value: Value) -> Word {
        self.text_bytes += text_bytes(&value);
        let word = match self.free.pop() {
            Some(word) => {
                self.boxes.replace(word.into(), value);
                word.into()
            }
            None => self.boxes.push(value),
        };
        self.words
            .insert_unique(widen(hash), (hash, word as u32), |&(hash, _)| widen(hash));
        word
    }

    fn hash(&self, value: &Value) -> u32 {
        match value {
            Value::Text(text) => self.mixer.hash_one(&**text) as u32,
            other => self.mixer.hash_one(other) as u32,
        }
    }
}

/// The memory that a value holds outside itself.
fn text_bytes(value: &Value) -> usize {
    match value {
        Value::Text(text) => text.len() + 2 * size_of::<usize>(),
        _ => 0,
    }
}

/// The table reads both ends of a hash.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
