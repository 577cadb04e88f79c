//! The trace of a curve instruction, which the CPU fills also in a GPU's prover.
//!
//! It is OpenVM's own trace, cell for cell. OpenVM inverts twice for each row, makes a table of ranges for each
//! row of padding, and has all threads count in one such table. See journal/gpu-speed.md.

use std::sync::atomic::Ordering::Relaxed;

use num_bigint::BigUint;
use openvm_circuit_primitives::TraceSubRowGenerator;
use openvm_circuit_primitives::bitwise_op_lookup::SharedBitwiseOperationLookupChip;
use openvm_circuit_primitives::var_range::{
    SharedVariableRangeCheckerChip, VariableRangeCheckerChip,
};
use openvm_ecc_circuit::{
    CurveConfig, ECC_BLOCKS_32 as BLOCKS, WeierstrassChip, get_ec_addne_chip, get_ec_double_chip,
};
use openvm_mod_circuit_builder::{
    ExprBuilderConfig, FieldExpressionCoreRecordMut, FieldExpressionMetadata,
    FieldExpressionRecordLayout, SymbolicExpr,
};
use openvm_rv32_adapters::{
    Rv32VecHeapAdapterCols, Rv32VecHeapAdapterExecutor, Rv32VecHeapAdapterFiller,
    Rv32VecHeapAdapterRecord,
};
use openvm_sdk::F;
use openvm_sdk::openvm_circuit::arch::{
    AdapterTraceFiller, Arena, DEFAULT_BLOCK_SIZE as BLOCK, DenseRecordArena, MatrixRecordArena,
    RowMajorMatrixArena, TraceFiller,
};
use openvm_sdk::openvm_circuit::system::memory::SharedMemoryHelper;
use openvm_stark_backend::p3_air::BaseAir;
use openvm_stark_backend::p3_matrix::dense::RowMajorMatrix;
use rayon::prelude::*;

/// The rows that share one inversion and one table of ranges, which cost as much as twenty rows.
const CHUNK_ROWS: usize = 512;

type Layout<const POINTS: usize> = FieldExpressionRecordLayout<
    F,
    Rv32VecHeapAdapterExecutor<POINTS, BLOCKS, BLOCKS, BLOCK, BLOCK>,
>;
type Record<'a, const POINTS: usize> = (
    &'a mut Rv32VecHeapAdapterRecord<POINTS, BLOCKS, BLOCKS, BLOCK, BLOCK>,
    FieldExpressionCoreRecordMut<'a>,
);

/// The table of the instruction that reads so many points: one to double, and two to add.
pub(crate) struct CurveTable<const POINTS: usize> {
    pub(crate) chip: WeierstrassChip<F, POINTS, BLOCKS, BLOCK>,
    /// The same as the chip's own, which is private. It fills the columns of memory.
    pub(crate) adapter: Rv32VecHeapAdapterFiller<POINTS, BLOCKS, BLOCKS, BLOCK, BLOCK>,
}

impl<const POINTS: usize> CurveTable<POINTS> {
    const ADAPTER_WIDTH: usize =
        Rv32VecHeapAdapterCols::<F, POINTS, BLOCKS, BLOCKS, BLOCK, BLOCK>::width();

    fn width(&self) -> usize {
        Self::ADAPTER_WIDTH + BaseAir::<F>::width(&self.chip.inner.expr)
    }

    fn layout(&self) -> Layout<POINTS> {
        let bytes = 2 * POINTS * self.chip.inner.expr.num_limbs;
        Layout::with_metadata(FieldExpressionMetadata::new(bytes))
    }

    /// There must be a record.
    pub(crate) fn fill(&self, mut records: DenseRecordArena) -> RowMajorMatrix<F> {
        let (layout, width) = (self.layout(), self.width());
        let mut seeker = records.get_record_seeker::<Record<'_, POINTS>, _>();
        let operands = seeker.extract_records(layout.clone()).into_iter().map(|(_, it)| it);
        let operands = Vec::from_iter(operands.map(|it| (*it.opcode, it.input_limbs.to_vec())));

        let mut trace = MatrixRecordArena::with_capacity(operands.len(), width);
        let mut seeker = records.get_record_seeker::<Record<'_, POINTS>, _>();
        seeker.transfer_to_matrix_arena(&mut trace, layout);
        let mut trace = trace.into_matrix();
        let (used, padding) = trace.values.split_at_mut(operands.len() * width);
        let chunks = used.par_chunks_mut(CHUNK_ROWS * width).zip(operands.par_chunks(CHUNK_ROWS));
        chunks.for_each(|(rows, operands)| self.fill_rows(rows, operands));
        if let Some((first, others)) = padding.split_at_mut_checked(width) {
            self.chip.inner.fill_dummy_trace_row(first);
            others.par_chunks_mut(width).for_each(|row| row.copy_from_slice(first));
        }
        trace
    }

    /// Each row starts with its record of memory, and has an opcode and the coordinates in `operands`.
    fn fill_rows(&self, rows: &mut [F], operands: &[(u8, Vec<u8>)]) {
        let (filler, memory) = (&self.chip.inner, self.chip.mem_helper.as_borrowed());
        let (expr, prime) = (&filler.expr, &filler.expr.prime);
        let inputs = Vec::from_iter(operands.iter().map(|(opcode, bytes)| {
            let coordinates = bytes.chunks(expr.num_limbs).map(BigUint::from_bytes_le);
            // The other opcode only sets the curve up.
            (Vec::from_iter(coordinates), vec![usize::from(*opcode) == filler.local_opcode_idx[0]])
        }));
        let SymbolicExpr::Div(rise, run) = &expr.computes[0] else {
            unreachable!("the first variable is the slope")
        };
        let runs = inputs.iter().map(|(inputs, flags)| run.compute(inputs, &[], flags, prime));
        let inverses = invert(&Vec::from_iter(runs), prime);

        let (mut expr, ranges) = (expr.clone(), VariableRangeCheckerChip::new(expr.range_bus));
        let rows = rows.chunks_mut(self.width()).map(|row| row.split_at_mut(Self::ADAPTER_WIDTH));
        for (((adapter, core), (inputs, flags)), inverse) in rows.zip(inputs).zip(inverses) {
            let slope = rise.compute(&inputs, &[], &flags, prime) * inverse % prime;
            expr.builder.computes[0] = SymbolicExpr::Const(0, slope, 0);
            self.adapter.fill_trace_row(&memory, adapter);
            expr.generate_subrow((&ranges, inputs, flags), core);
        }
        let counts = filler.range_checker.count.iter().zip(ranges.count);
        for (all, own) in counts.map(|(all, own)| (all, own.into_inner())).filter(|it| it.1 > 0) {
            all.fetch_add(own, Relaxed);
        }
    }
}

/// Montgomery's trick. Like OpenVM, it panics at a zero: no such row can be proved.
fn invert(values: &[BigUint], prime: &BigUint) -> Vec<BigUint> {
    let (mut product, mut inverses) = (BigUint::from(1_u8), Vec::new());
    for value in values {
        let next = &product * value % prime;
        inverses.push(std::mem::replace(&mut product, next));
    }
    let mut rest = product.modinv(prime).expect("the line through the points is not vertical");
    for (inverse, value) in inverses.iter_mut().zip(values).rev() {
        *inverse = &*inverse * &rest % prime;
        rest = rest * value % prime;
    }
    inverses
}

/// The tables of a curve's two instructions, in the order of their circuits.
pub(crate) fn tables(
    curve: &CurveConfig,
    memory: &SharedMemoryHelper<F>,
    ranges: &SharedVariableRangeCheckerChip,
    bits: &SharedBitwiseOperationLookupChip<8>,
    pointer_bits: usize,
) -> (CurveTable<2>, CurveTable<1>) {
    let field = ExprBuilderConfig { modulus: curve.modulus.clone(), num_limbs: 32, limb_bits: 8 };
    let add = get_ec_addne_chip(
        field.clone(),
        memory.clone(),
        ranges.clone(),
        bits.clone(),
        pointer_bits,
    );
    let double = get_ec_double_chip(
        field,
        memory.clone(),
        ranges.clone(),
        bits.clone(),
        pointer_bits,
        curve.a.clone(),
    );
    (
        CurveTable {
            chip: add,
            adapter: Rv32VecHeapAdapterFiller::new(pointer_bits, bits.clone()),
        },
        CurveTable {
            chip: double,
            adapter: Rv32VecHeapAdapterFiller::new(pointer_bits, bits.clone()),
        },
    )
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use openvm_circuit_primitives::bitwise_op_lookup::{
        BitwiseOperationLookupBus, BitwiseOperationLookupChip,
    };
    use openvm_circuit_primitives::var_range::VariableRangeCheckerBus;
    use openvm_ecc_circuit::SECP256K1_CONFIG;
    use openvm_sdk::openvm_circuit::arch::RecordArena;

    use super::*;

    /// The first sets the curve up. The coordinates are arbitrary, and some are not reduced.
    fn records<const POINTS: usize>(table: &CurveTable<POINTS>, rows: usize) -> DenseRecordArena {
        let mut arena = DenseRecordArena::with_capacity(rows, table.width());
        for row in 0..rows {
            let (memory, core): Record<'_, POINTS> = arena.alloc(table.layout());
            (memory.from_timestamp, memory.rd_val) = (100 + row as u32, 8 * row as u32);
            *core.opcode = table.chip.inner.local_opcode_idx[usize::from(row == 0)] as u8;
            for (place, bytes) in core.input_limbs.chunks_mut(32).enumerate() {
                bytes.copy_from_slice(&coppice_proof::Digest::of_value("test", &(row, place)).0);
                if row % 7 == 3 {
                    bytes[5..].fill(0xff);
                }
            }
        }
        arena
    }

    fn assert_same_as_openvms<const POINTS: usize>(table: &CurveTable<POINTS>, rows: usize) {
        let filler = &table.chip.inner;
        let counts = || {
            let all = filler
                .range_checker
                .count
                .iter()
                .chain(&table.adapter.bitwise_lookup_chip.count_range);
            Vec::from_iter(all.map(|it| it.swap(0, Relaxed)))
        };
        let ours = (table.fill(records(table, rows)), counts());

        let (mut records, mut theirs) =
            (records(table, rows), MatrixRecordArena::with_capacity(rows, table.width()));
        let mut seeker = records.get_record_seeker::<Record<'_, POINTS>, _>();
        seeker.transfer_to_matrix_arena(&mut theirs, table.layout());
        let mut theirs = theirs.into_matrix();
        filler.fill_trace(&table.chip.mem_helper.as_borrowed(), &mut theirs, rows);
        assert!(ours == (theirs, counts()), "they differ with {rows} rows");
    }

    #[test]
    fn the_traces_and_their_lookups_are_those_of_openvm() {
        let ranges = Arc::new(VariableRangeCheckerChip::new(VariableRangeCheckerBus::new(0, 17)));
        let bits = Arc::new(BitwiseOperationLookupChip::new(BitwiseOperationLookupBus::new(1)));
        let memory = SharedMemoryHelper::new(ranges.clone(), 29);
        let (add, double) = tables(&SECP256K1_CONFIG, &memory, &ranges, &bits, 29);
        for rows in [1, 3, CHUNK_ROWS, 2 * CHUNK_ROWS + 1] {
            assert_same_as_openvms(&add, rows);
            assert_same_as_openvms(&double, rows);
        }
    }
}
