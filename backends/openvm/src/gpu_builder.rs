//! What makes the VM's traces on a GPU: OpenVM's own chips, but for the [curve's](CurveTable).

use std::sync::Arc;

use openvm_algebra_circuit::AlgebraProverExt;
use openvm_circuit_primitives::Chip;
use openvm_circuit_primitives::var_range::VariableRangeCheckerChipGPU;
use openvm_cuda_backend::GpuBackend;
use openvm_cuda_backend::base::DeviceMatrix;
use openvm_cuda_backend::data_transporter::transport_matrix_h2d_row;
use openvm_deferral_circuit::DeferralProverExt;
use openvm_ecc_circuit::WeierstrassExtension;
use openvm_keccak256_circuit::Keccak256GpuProverExt;
use openvm_rv32im_circuit::Rv32ImGpuProverExt;
use openvm_sdk::openvm_circuit::arch::{
    AirInventory, ChipInventory, ChipInventoryError, DenseRecordArena, VmBuilder, VmChipComplex,
    VmCircuitExtension, VmExecutionExtension, VmProverExtension,
};
use openvm_sdk::openvm_circuit::system::cuda::SystemChipInventoryGPU;
use openvm_sdk::openvm_circuit::system::cuda::extensions::{
    SystemGpuBuilder, get_inventory_range_checker, get_or_create_bitwise_op_lookup,
};
use openvm_sdk::openvm_circuit::system::memory::SharedMemoryHelper;
use openvm_sdk::{DefaultStarkEngine as Engine, F, SC};
use openvm_sdk_config::SdkVmConfig;
use openvm_stark_backend::EngineDeviceCtx;
use openvm_stark_backend::prover::AirProvingContext;

use crate::curve_table::{self, CurveTable};

type Chips = ChipInventory<SC, DenseRecordArena, GpuBackend>;

/// It has the extensions of this backend's one VM, and no others.
#[derive(Clone, Copy, Debug, Default)]
pub struct GpuBuilder;

impl VmBuilder<Engine> for GpuBuilder {
    type VmConfig = SdkVmConfig;
    type SystemChipInventory = SystemChipInventoryGPU;
    type RecordArena = DenseRecordArena;

    fn create_chip_complex(
        &self,
        config: &SdkVmConfig,
        circuit: AirInventory<SC>,
        device: &EngineDeviceCtx<Engine>,
    ) -> Result<
        VmChipComplex<SC, DenseRecordArena, GpuBackend, SystemChipInventoryGPU>,
        ChipInventoryError,
    > {
        let config = config.to_inner();
        let mut complex = VmBuilder::<Engine>::create_chip_complex(
            &SystemGpuBuilder,
            &config.system,
            circuit,
            device,
        )?;
        // In the order of their circuits.
        let chips = &mut complex.inventory;
        extend(chips, &Rv32ImGpuProverExt, config.rv32i)?;
        extend(chips, &Rv32ImGpuProverExt, config.io)?;
        extend(chips, &Keccak256GpuProverExt, config.keccak)?;
        extend(chips, &Rv32ImGpuProverExt, config.rv32m)?;
        extend(chips, &AlgebraProverExt, config.modular)?;
        extend(chips, self, config.ecc)?;
        extend(chips, &DeferralProverExt, config.deferral)?;
        Ok(complex)
    }
}

fn extend<Extension: VmExecutionExtension<F> + VmCircuitExtension<SC>>(
    chips: &mut Chips,
    prover: &impl VmProverExtension<Engine, DenseRecordArena, Extension>,
    extension: Option<Extension>,
) -> Result<(), ChipInventoryError> {
    prover.extend_prover(&extension.expect("the VM has this extension"), chips)
}

impl VmProverExtension<Engine, DenseRecordArena, WeierstrassExtension> for GpuBuilder {
    fn extend_prover(
        &self,
        extension: &WeierstrassExtension,
        chips: &mut Chips,
    ) -> Result<(), ChipInventoryError> {
        let gpu = get_inventory_range_checker(chips);
        let lookups =
            (gpu.cpu_chip.clone(), get_or_create_bitwise_op_lookup(chips)?.cpu_chip.clone());
        let (Some(ranges), Some(bits)) = lookups else {
            unreachable!("the GPU's lookups also count what the CPU fills")
        };
        let memory = SharedMemoryHelper::new(ranges.clone(), chips.timestamp_max_bits());
        let pointer_bits = chips.airs().pointer_max_bits();
        for curve in &extension.supported_curves {
            let (add, double) = curve_table::tables(curve, &memory, &ranges, &bits, pointer_bits);
            chips.add_executor_chip(CurveChip { table: add, gpu: gpu.clone() });
            chips.add_executor_chip(CurveChip { table: double, gpu: gpu.clone() });
        }
        Ok(())
    }
}

struct CurveChip<const POINTS: usize> {
    table: CurveTable<POINTS>,
    /// It has the VM's stream.
    gpu: Arc<VariableRangeCheckerChipGPU>,
}

impl<const POINTS: usize> Chip<DenseRecordArena, GpuBackend> for CurveChip<POINTS> {
    fn generate_proving_ctx(&self, records: DenseRecordArena) -> AirProvingContext<GpuBackend> {
        if records.allocated().is_empty() {
            return AirProvingContext::simple_no_pis(DeviceMatrix::dummy());
        }
        // The GPU turns the rows into columns.
        let trace = transport_matrix_h2d_row(&self.table.fill(records), &self.gpu.device_ctx);
        AirProvingContext::simple_no_pis(trace.expect("the GPU takes the curve's trace"))
    }
}
