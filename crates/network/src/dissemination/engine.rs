//! The Reed-Solomon library's engine, with an evaluation of the error locator that suits a few dozen shards.

use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables,
};

#[derive(Default)]
pub(super) struct FewShardsEngine(DefaultEngine);

impl Engine for FewShardsEngine {
    fn fft(
        &self,
        data: &mut ShardsRefMut,
        pos: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        self.0.fft(data, pos, size, truncated_size, skew_delta);
    }

    fn ifft(
        &self,
        data: &mut ShardsRefMut,
        pos: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        self.0.ifft(data, pos, size, truncated_size, skew_delta);
    }

    fn mul(&self, x: &mut [[u8; 64]], log_m: GfElement) {
        self.0.mul(x, log_m);
    }

    /// Sets each element to the logarithm of the product of its differences from the erased ones. The library transforms
    /// all 65,536 elements, which takes about 1 ms. `HighRateDecoder` reads only the first `truncated_size`.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], truncated_size: usize) {
        let logarithms = &tables::get_exp_log().log;
        let erased_indexes: Vec<_> = (0..truncated_size).filter(|index| erasures[*index] != 0).collect();
        for (index, element) in erasures[..truncated_size].iter_mut().enumerate() {
            let others = erased_indexes.iter().filter(|erased| **erased != index);
            let sum: u64 = others.map(|erased| u64::from(logarithms[index ^ erased])).sum();
            *element = (sum % u64::from(GF_MODULUS)) as GfElement;
        }
    }
}
