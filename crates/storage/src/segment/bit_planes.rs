//! Packs up to 512 rows by bit plane: plane `i` holds bit `i` of every row.
//!
//! Most planes are constant, and are not stored. Nothing is entropy coded, so one row can be read without the others.
//! `docs/storage.md` specifies the bytes, and `journal/segment-frames.md` compares the codec with zstd.

use std::io;

use borsh::BorshDeserialize;

/// What `EntryRef::write_row` writes, and a zero.
pub(super) const ROW_BYTES: usize = 64;
pub(super) type Row = [u8; ROW_BYTES];

pub(super) const PACK_ROWS: usize = 512;
const WORD_BITS: usize = u64::BITS as usize;
const ROW_WORDS: usize = ROW_BYTES / size_of::<u64>();
/// A word's common value is chosen among this many rows.
const SAMPLE_ROWS: usize = 16;
/// The word with the signer, whose runs are stored better as flips than by a common value.
const SIGNER_WORD: usize = 7;
/// A plane with more flips than this in its first 64 rows is stored raw without counting the others.
const MAX_LEADING_FLIPS: u32 = 10;

type Plane = [u64; PACK_ROWS / WORD_BITS];
/// Either the planes of one word, or its values, with that of row `i` at `[i % 64][i / 64]`.
type Matrix = [Plane; WORD_BITS];

/// Transposes the 64 by 64 bits of each lane. It is its own inverse.
fn transpose_bits(matrix: &mut Matrix) {
    swap_bits::<32>(matrix);
    swap_bits::<16>(matrix);
    swap_bits::<8>(matrix);
    swap_bits::<4>(matrix);
    swap_bits::<2>(matrix);
    swap_bits::<1>(matrix);
}

#[inline(always)]
fn swap_bits<const SHIFT: usize>(matrix: &mut Matrix) {
    let mask = u64::MAX / ((1 << SHIFT) + 1);
    for [lows, highs] in matrix.as_chunks_mut::<SHIFT>().0.as_chunks_mut().0 {
        for (low, high) in lows.as_flattened_mut().iter_mut().zip(highs.as_flattened_mut()) {
            let difference = ((*low >> SHIFT) ^ *high) & mask;
            (*low, *high) = (*low ^ (difference << SHIFT), *high ^ difference);
        }
    }
}

fn iter_set_bits(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(index)
    })
}

/// Appends the encoding of 1 to [`PACK_ROWS`] `rows`.
pub(super) fn append_pack(rows: &[Row], output: &mut Vec<u8>) {
    let mut buffer = [0; PACK_ROWS];
    for word_index in 0..ROW_WORDS {
        let mut values = &mut buffer[..rows.len()];
        for (value, row) in values.iter_mut().zip(rows) {
            *value = u64::from_le_bytes(row.as_chunks().0[word_index]);
        }
        let common = (word_index != SIGNER_WORD).then(|| find_common_value(values)).flatten();
        output.push(common.is_some().into());
        if let Some(common) = common {
            let (exceptions, count) = remove_value(values, common);
            output.extend(common.to_le_bytes());
            append_raw_plane(&exceptions, rows.len(), output);
            values = &mut values[..count];
        }
        append_values(values, output);
    }
}

/// Returns a value that enough of `values` have to pay for a plane that marks the others: a fee account, say, or no
/// reference. Some of `values` differ from it.
fn find_common_value(values: &[u64]) -> Option<u64> {
    let count_matches = |values: &[u64], candidate: u64| values.iter().filter(|it| **it == candidate).count();
    let sample = values.first_chunk::<SAMPLE_ROWS>()?;
    let (sample_count, candidate) =
        sample.iter().map(|value| (count_matches(sample, *value), *value)).max()?;
    let match_count = if sample_count > 1 { count_matches(values, candidate) } else { 0 };
    let plane_count =
        || values.iter().fold(0, |bits, value| bits | (value ^ candidate)).count_ones() as usize;
    (match_count > 0 && match_count * plane_count() > 2 * values.len() + WORD_BITS).then_some(candidate)
}

/// Moves the values other than `common` to the front. Returns the plane of their rows, and their count.
fn remove_value(values: &mut [u64], common: u64) -> (Plane, usize) {
    let (mut exceptions, mut count) = (Plane::default(), 0);
    for (lane, first_index) in exceptions.iter_mut().zip((0..values.len()).step_by(WORD_BITS)) {
        for index in first_index..values.len().min(first_index + WORD_BITS) {
            let value = values[index];
            values[count] = value;
            count += usize::from(value != common);
            *lane |= u64::from(value != common) << (index % WORD_BITS);
        }
    }
    (exceptions, count)
}

/// Appends the first of `values`, two masks with the kind of each plane, and the planes of the differences from the first.
fn append_values(values: &[u64], output: &mut Vec<u8>) {
    let base = values[0];
    let varying_bits = values.iter().fold(0, |bits, value| bits | (value ^ base));
    output.extend(base.to_le_bytes());
    let masks_offset = output.len();
    output.extend([0; 2 * size_of::<u64>()]);
    if varying_bits == 0 {
        return;
    }
    let mut matrix = [Plane::default(); WORD_BITS];
    for (lane, values) in values.chunks(WORD_BITS).enumerate() {
        matrix.iter_mut().zip(values).for_each(|(lanes, value)| lanes[lane] = value ^ base);
    }
    transpose_bits(&mut matrix);
    let (mut raw_bits, mut flip_bits, mut previous) = (0u64, 0u64, None::<&Plane>);
    for bit in iter_set_bits(varying_bits) {
        let plane = &matrix[bit];
        let is_repeated = previous.replace(plane).is_some_and(|it| it[0] == plane[0] && it == plane);
        let has_flips = !is_repeated && append_flips(plane, values.len(), output);
        if !is_repeated && !has_flips {
            append_raw_plane(plane, values.len(), output);
        }
        raw_bits |= u64::from(!has_flips) << bit;
        flip_bits |= u64::from(has_flips || is_repeated) << bit;
    }
    let masks = [raw_bits, flip_bits].map(u64::to_le_bytes);
    output[masks_offset..][..size_of_val(&masks)].copy_from_slice(masks.as_flattened());
}

#[inline]
fn append_raw_plane(plane: &Plane, row_count: usize, output: &mut Vec<u8>) {
    // A copy of constant length needs no call.
    let length = output.len() + row_count.div_ceil(8);
    output.extend_from_slice(plane.map(u64::to_le_bytes).as_flattened());
    output.truncate(length);
}

/// Appends the rows whose bit differs from the previous row's, if that is shorter than the raw plane.
#[inline]
fn append_flips(plane: &Plane, row_count: usize, output: &mut Vec<u8>) -> bool {
    if (plane[0] ^ (plane[0] << 1)).count_ones() > MAX_LEADING_FLIPS {
        return false;
    }
    let flips: Plane = std::array::from_fn(|lane| {
        let carry = lane.checked_sub(1).map_or(0, |previous| plane[previous] >> (WORD_BITS - 1));
        plane[lane] ^ (plane[lane] << 1 | carry)
    });
    let flip_count = flips.iter().map(|bits| bits.count_ones() as usize).sum::<usize>();
    if 1 + flip_count * size_of::<u16>() >= row_count.div_ceil(8) {
        return false;
    }
    output.push(flip_count as u8);
    for (bits, first_row) in flips.into_iter().zip((0..).step_by(WORD_BITS)) {
        iter_set_bits(bits).for_each(|bit| output.extend(((first_row + bit) as u16).to_le_bytes()));
    }
    true
}

#[derive(Clone, Copy)]
enum StoredPlane<'a> {
    Raw(&'a [u8]),
    Flips(&'a [[u8; 2]]),
}

impl StoredPlane<'_> {
    #[inline]
    fn get_bit(self, row: usize) -> u64 {
        let is_reached = |flip: &&[u8; 2]| usize::from(u16::from_le_bytes(**flip)) <= row;
        match self {
            Self::Raw(bytes) => u64::from(bytes[row / 8] >> (row % 8) & 1),
            Self::Flips(flips) => flips.iter().filter(is_reached).count() as u64 % 2,
        }
    }

    #[inline]
    fn decode(self) -> Plane {
        match self {
            Self::Raw(bytes) => {
                let mut lanes = [[0; size_of::<u64>()]; PACK_ROWS / WORD_BITS];
                lanes.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
                lanes.map(u64::from_le_bytes)
            }
            Self::Flips(flips) => flips.iter().fold(Plane::default(), |plane, flip| {
                let row = u32::from(u16::from_le_bytes(*flip));
                std::array::from_fn(|lane| {
                    plane[lane] ^ u64::MAX.unbounded_shl(row.saturating_sub(lane as u32 * u64::BITS))
                })
            }),
        }
    }
}

fn take_bytes<'a>(input: &mut &'a [u8], length: usize) -> io::Result<&'a [u8]> {
    Ok(input.split_off(..length).ok_or(io::ErrorKind::UnexpectedEof)?)
}

/// A word's common value, and the plane of the rows that have another.
struct CommonValue {
    value: u64,
    exceptions: Plane,
}

impl CommonValue {
    fn take(input: &mut &[u8], row_count: usize) -> io::Result<Option<Self>> {
        let Some(value) = Option::deserialize(input)? else { return Ok(None) };
        Ok(Some(Self {
            value,
            exceptions: StoredPlane::Raw(take_bytes(input, row_count.div_ceil(8))?).decode(),
        }))
    }

    fn is_exception(&self, row: usize) -> bool {
        self.exceptions[row / WORD_BITS] >> (row % WORD_BITS) & 1 == 1
    }

    fn count_exceptions_below(&self, row: usize) -> usize {
        let count_lane = |(bits, first_row): (&u64, usize)| {
            (bits & !u64::MAX.unbounded_shl(row.saturating_sub(first_row) as u32)).count_ones() as usize
        };
        self.exceptions.iter().zip((0..).step_by(WORD_BITS)).map(count_lane).sum()
    }
}

/// Takes the output of [`append_values`] for `value_count` values. Passes each varying plane to `visit` with the index
/// of its bit, and returns the first value.
#[inline]
fn take_planes<'a>(
    input: &mut &'a [u8],
    value_count: usize,
    mut visit: impl FnMut(usize, StoredPlane<'a>),
) -> io::Result<u64> {
    let (base, raw_bits, flip_bits) = <(u64, u64, u64)>::deserialize(input)?;
    let mut plane = StoredPlane::Flips(&[]);
    for bit in iter_set_bits(raw_bits | flip_bits) {
        if flip_bits >> bit & 1 == 0 {
            plane = StoredPlane::Raw(take_bytes(input, value_count.div_ceil(8))?);
        } else if raw_bits >> bit & 1 == 0 {
            let length = usize::from(u8::deserialize(input)?) * size_of::<u16>();
            plane = StoredPlane::Flips(take_bytes(input, length)?.as_chunks().0);
        }
        visit(bit, plane);
    }
    Ok(base)
}

/// Takes a pack of as many rows as `rows` has, at most [`PACK_ROWS`].
pub(super) fn take_pack(input: &mut &[u8], rows: &mut [Row]) -> io::Result<()> {
    for word_index in 0..ROW_WORDS {
        let common = CommonValue::take(input, rows.len())?;
        let value_count = common.as_ref().map_or(rows.len(), |it| it.count_exceptions_below(rows.len()));
        let (mut matrix, mut is_constant) = ([Plane::default(); WORD_BITS], true);
        let base = take_planes(input, value_count, |bit, plane| {
            (matrix[bit], is_constant) = (plane.decode(), false)
        })?;
        if !is_constant {
            transpose_bits(&mut matrix);
        }
        let get_value = |index: usize| matrix[index % WORD_BITS][index % PACK_ROWS / WORD_BITS] ^ base;
        let words = rows.iter_mut().map(|row| &mut row.as_chunks_mut().0[word_index]).enumerate();
        let Some(common) = common else {
            words.for_each(|(index, word)| *word = get_value(index).to_le_bytes());
            continue;
        };
        let mut value_index = 0;
        for (index, word) in words {
            let is_exception = common.is_exception(index);
            *word = std::hint::select_unpredictable(is_exception, get_value(value_index), common.value)
                .to_le_bytes();
            value_index += usize::from(is_exception);
        }
    }
    Ok(())
}

/// Takes a pack of `row_count` rows, and returns only the one at `index`.
pub(super) fn take_row(input: &mut &[u8], row_count: usize, index: usize) -> io::Result<Row> {
    let mut row = [0; ROW_BYTES];
    for word in row.as_chunks_mut().0 {
        let (value_count, value_index, common_value) = match CommonValue::take(input, row_count)? {
            Some(common) => (
                common.count_exceptions_below(row_count),
                common.is_exception(index).then(|| common.count_exceptions_below(index)),
                common.value,
            ),
            None => (row_count, Some(index), 0),
        };
        let mut difference = 0;
        let base = take_planes(input, value_count, |bit, plane| {
            difference |= value_index.map_or(0, |index| plane.get_bit(index) << bit);
        })?;
        *word = value_index.map_or(common_value, |_| base ^ difference).to_le_bytes();
    }
    Ok(row)
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Each word is constant, random, narrow, in runs, of two clusters, or mostly one value.
    fn draw_rows(random: &mut SmallRng, row_count: usize) -> Vec<Row> {
        let mut rows = vec![[0; ROW_BYTES]; row_count];
        for word_index in 0..ROW_WORDS {
            let (kind, [first, second], share) =
                (random.random_range(0..6), random.random::<[u64; 2]>(), random.random());
            let mut value = first;
            for row in &mut rows {
                value = match kind {
                    1 => random.random(),
                    2 => first.wrapping_add(random.random_range(0..1000)),
                    3 if random.random_ratio(1, 50) => random.random(),
                    4 => {
                        [first, second][usize::from(random.random_bool(share))] ^ random.random_range(0..256)
                    }
                    5 => [first, random.random()][usize::from(random.random_bool(share))],
                    _ => value,
                };
                row.as_chunks_mut().0[word_index] = value.to_le_bytes();
            }
        }
        rows
    }

    #[test]
    fn packs_and_single_rows_equal_the_input() {
        let mut random = SmallRng::seed_from_u64(1);
        for row_count in (1..=PACK_ROWS).chain([PACK_ROWS; 20]) {
            let (rows, mut bytes) = (draw_rows(&mut random, row_count), Vec::new());
            append_pack(&rows, &mut bytes);
            let (mut decoded, input) = (vec![[1; ROW_BYTES]; row_count], &mut &bytes[..]);
            take_pack(input, &mut decoded).unwrap();
            assert!(decoded == rows && input.is_empty(), "row_count {row_count}");
            for index in (0..row_count).rev().step_by(7) {
                let input = &mut &bytes[..];
                assert_eq!((take_row(input, row_count, index).unwrap(), input.len()), (rows[index], 0));
            }
        }
    }

    #[test]
    fn changed_pack_gives_the_same_rows_either_way_or_an_error() {
        let mut random = SmallRng::seed_from_u64(2);
        for _ in 0..2_000 {
            let row_count = random.random_range(1..=PACK_ROWS);
            let (mut rows, mut bytes) = (draw_rows(&mut random, row_count), Vec::new());
            append_pack(&rows, &mut bytes);
            let (offset, index) =
                (random.random_range(0..bytes.len().min(300)), random.random_range(0..row_count));
            bytes[offset] = random.random();
            let row = take_pack(&mut &bytes[..], &mut rows).ok().map(|()| rows[index]);
            assert_eq!(take_row(&mut &bytes[..], row_count, index).ok(), row);
        }
    }
}
