"""Reconstructs a tomogram with MPI, by filtered back projection. It knows nothing of the scheduler.

pip install mpi4py mpich h5py matplotlib && pip install --no-deps etspy
nodelease urgent request --nodes 4 --ranks-per-node 2 --deadline 30s --walltime 5m --wait \
    -- python -m mpi4py examples/reconstruct.py needle

The default scan is the electron tilt series of a needle-shaped specimen that NIST publishes with ETSpy, a
package by Andrew A. Herzing and Joshua Taillon (https://pages.nist.gov/etspy/, NIST Public License). It has
77 images of 256 x 256 pixels.
"""

import argparse
import importlib.metadata

import h5py
import numpy as np
from mpi4py import MPI

DEFAULT_SCAN = "etspy/tests/test_data/HAADF_Aligned.hspy"


def read_sinograms(path: str, world: MPI.Comm) -> tuple[np.ndarray, np.ndarray]:
    """Return this rank's sinograms by (slice, angle, detector row), and the angles. The tilt axis is x."""
    with h5py.File(path, "r", locking=False) as file:
        [scan] = file["Experiments"].values()
        angle_count, _, slice_count = scan["data"].shape
        start, end = (index * slice_count // world.size for index in (world.rank, world.rank + 1))
        axis = scan["axis-0"].attrs
        angles = np.radians(axis["offset"] + axis["scale"] * np.arange(angle_count))
        return scan["data"][:, :, start:end].transpose(2, 0, 1), angles


def reconstruct_slices(sinograms: np.ndarray, angles: np.ndarray) -> np.ndarray:
    slice_count, _, width = sinograms.shape
    padded_width = 4 * width  # Without padding, the ramp filter would wrap around.
    spectra = np.fft.rfft(sinograms, padded_width) * np.fft.rfftfreq(padded_width)
    filtered = np.fft.irfft(spectra, padded_width).astype(np.float32)
    center = (width - 1) / 2
    z, y = np.mgrid[:width, :width] - center
    slices = np.zeros((slice_count, width, width), np.float32)
    for index, angle in enumerate(angles):
        rows = np.rint(center + y * np.cos(angle) + z * np.sin(angle)).astype(int)
        slices += filtered[:, index, rows]
    return slices * np.float32(np.pi / len(angles))


def save_result(name: str, volume: np.ndarray) -> None:
    from matplotlib.image import imsave

    np.save(f"{name}.npy", volume)
    densest_index = volume.sum(axis=(1, 2)).argmax()
    sections = np.hstack([volume[:, volume.shape[1] // 2].T, volume[densest_index]])
    imsave(f"{name}.png", sections, cmap="gray", vmin=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("name", help="writes the volume to NAME.npy, and two sections to NAME.png")
    parser.add_argument("--scan", help="an aligned tilt series in HyperSpy's format")
    options = parser.parse_args()
    world = MPI.COMM_WORLD
    path = options.scan or str(importlib.metadata.distribution("etspy").locate_file(DEFAULT_SCAN))
    slices = reconstruct_slices(*read_sinograms(path, world))
    parts, nodes = world.gather(slices), world.gather(MPI.Get_processor_name())
    if world.rank == 0:
        save_result(options.name, volume := np.concatenate(parts))
        print(f"{world.size} ranks on {len(set(nodes))} nodes wrote {options.name}.npy with {volume.shape=}")


if __name__ == "__main__":
    main()
