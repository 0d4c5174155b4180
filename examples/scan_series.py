"""Reconstructs a series of tomography scans on an urgent pilot, each as soon as the detector has written it.

pip install scikit-image
python examples/scan_series.py series --nodes 4 --scans 5

Each scan first gets a preview by filtered back projection, from workers that keep the detector's calibration.
Between scans, the same nodes refine the earlier ones with SART, which the next preview preempts. The detector
is simulated: it records the photon counts behind a Shepp-Logan phantom in which a pore grows.
"""

import argparse
import sys
import time
from concurrent.futures import as_completed
from pathlib import Path

import numpy as np
from skimage import data, draw, transform

from nodelease import Client, Executor

PILOT = "scans"
WIDTH = 128  # Pixels of a detector row.
ANGLES = np.linspace(0, 180, 180, endpoint=False)
ATTENUATION = 0.03  # Of one pixel with the phantom's value 1.

dark = flat = None  # In a worker, `load_calibration` sets them.


def load_calibration(path: Path) -> None:
    global dark, flat
    with np.load(path) as calibration:
        dark, flat = calibration["dark"], calibration["flat"]


def preview_slice(scan_path: Path, row: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the corrected sinogram of one detector row, and its filtered back projection."""
    counts = np.load(scan_path, mmap_mode="r")[row]
    sinogram = -np.log((counts - dark[row]) / (flat[row] - dark[row])) / ATTENUATION
    return sinogram, transform.iradon(sinogram, ANGLES)


def refine_slice(sinogram: np.ndarray, image: np.ndarray, iteration_count: int) -> np.ndarray:
    for _ in range(iteration_count):
        image = transform.iradon_sart(sinogram, ANGLES, image=image, clip=(0, 1))
    return image


def create_sample(scan_index: int, row_count: int) -> np.ndarray:
    """Return the volume by (row, y, x). The pore is widest in the middle row."""
    volume = np.stack([transform.resize(data.shepp_logan_phantom(), (WIDTH, WIDTH))] * row_count)
    for row, image in enumerate(volume):
        radius = (3 + scan_index % 8) * np.sqrt(1 - (2 * (row + 0.5) / row_count - 1) ** 2)
        image[draw.disk((100, 64), radius)] = 0
    return volume


class Detector:
    """Each pixel has its own offset and gain, which leave rings in an uncalibrated image."""

    def __init__(self, directory: Path, row_count: int) -> None:
        self._directory, self._random = directory, np.random.default_rng(1)
        self._dark = self._random.uniform(50, 150, (row_count, WIDTH, 1))
        self._gain = self._random.uniform(3e4, 6e4, (row_count, WIDTH, 1))
        self.calibration_path = directory / "calibration.npz"
        np.savez(self.calibration_path, dark=self._dark, flat=self._dark + self._gain)

    def record_scan(self, scan_index: int) -> Path:
        sample = create_sample(scan_index, len(self._dark))
        thickness = np.stack([transform.radon(image, ANGLES) for image in sample])
        counts = self._random.poisson(self._dark + self._gain * np.exp(-ATTENUATION * thickness))
        np.save(path := self._directory / f"scan{scan_index}.counts.npy", counts.astype(np.uint16))
        return path


def process_scans(options: argparse.Namespace) -> None:
    directory, rows = options.directory.absolute(), range(options.rows)
    detector, refinements = Detector(directory, options.rows), []
    calibration = {"initializer": load_calibration, "initargs": [detector.calibration_path]}
    with Executor(PILOT, priority=10, preempt=True, **calibration) as previews, Executor(PILOT) as background:
        for index in range(options.scans):
            time.sleep(options.interval if index else 0)
            scan_path, ended_at_s = detector.record_scan(index), time.monotonic()
            futures = [previews.submit(preview_slice, scan_path, row) for row in rows]
            next(as_completed(futures))
            first_s = time.monotonic() - ended_at_s
            slices = [future.result() for future in futures]
            np.save(directory / f"scan{index}.preview.npy", [image for _, image in slices])
            last_s = time.monotonic() - ended_at_s
            print(f"scan {index}: first slice after {first_s:.2f} s, all after {last_s:.2f} s", flush=True)
            refinements.append(
                [background.submit(refine_slice, *each, options.iterations) for each in slices]
            )
        for index, futures in enumerate(refinements):
            np.save(directory / f"scan{index}.refined.npy", [future.result() for future in futures])
    print(f"wrote {options.scans} previews and refined volumes to {directory}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path, help="on a file system that the nodes share")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--scans", type=int, default=5)
    parser.add_argument("--interval", type=float, default=1, help="seconds between two scans")
    parser.add_argument("--rows", type=int, default=16, help="of the detector; each is one call")
    parser.add_argument("--iterations", type=int, default=5, help="of SART")
    options = parser.parse_args()
    options.directory.mkdir(parents=True, exist_ok=True)
    with Client() as client:
        answer = client.start_urgent_pilot(PILOT, options.nodes, deadline_s=30, walltime_s="8h")
        if answer.status != "granted":
            sys.exit(f"the pilot is {answer.status}: {answer.reason}")
        try:
            process_scans(options)
        finally:
            client.stop_pilot(PILOT)


if __name__ == "__main__":
    main()
