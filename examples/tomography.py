"""Reconstructs a synthetic volume on a pilot: one call for each slice, then one that combines them.

nodelease pilot start tomo --nodes 4 && python examples/tomography.py --pilot tomo
"""

import argparse
import math

from nodelease import Executor

WIDTH = 32  # Pixels of a slice, and detector columns.
ANGLES = [math.pi * index / 24 for index in range(24)]
PIXELS = [(x, y) for x in range(WIDTH) for y in range(WIDTH)]
PARTICLE = (20, 11)  # The (x, y) of a dense particle in the middle slice.


def compute_column(x: int, y: int, angle: float) -> int:
    """Return the detector column behind a pixel."""
    return round((x - WIDTH / 2) * math.cos(angle) + (y - WIDTH / 2) * math.sin(angle))


def measure_sinogram(density: float) -> list[dict[int, float]]:
    """Stand in for the detector: return the absorption by column for each angle."""
    return [{compute_column(*PARTICLE, angle): density} for angle in ANGLES]


def reconstruct_slice(sinogram: list[dict[int, float]]) -> list[float]:
    """Return the density of each of `PIXELS`, by unfiltered back projection."""
    projections = list(zip(ANGLES, sinogram, strict=True))
    return [
        sum(row.get(compute_column(x, y, angle), 0.0) for angle, row in projections) / len(ANGLES)
        for x, y in PIXELS
    ]


def find_densest_voxel(slices: list[list[float]]) -> tuple[int, int, int]:
    voxels = (
        (density, (*pixel, z))
        for z, image in enumerate(slices)
        for pixel, density in zip(PIXELS, image, strict=True)
    )
    return max(voxels)[1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pilot", required=True)
    parser.add_argument("--slices", type=int, default=64)
    options = parser.parse_args()
    sinograms = [measure_sinogram(1 / (1 + abs(z - options.slices // 2))) for z in range(options.slices)]
    # If an urgent request takes nodes meanwhile, their slices run again elsewhere.
    with Executor(options.pilot) as executor:
        slices = list(executor.map(reconstruct_slice, sinograms))
        print("densest voxel:", executor.submit(find_densest_voxel, slices).result())


if __name__ == "__main__":
    main()
