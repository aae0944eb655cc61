"""Compiles liblistcast into the Python package. docs/install.md lists what that needs."""

import os
import re
import shutil
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

ROOT = Path(__file__).resolve().parent


class BuildLibrary(build_ext):  # type: ignore[misc]
    def get_ext_filename(self, name: str) -> str:
        return name.replace(".", "/") + ".so"

    def build_extension(self, extension: Extension) -> None:
        directory = Path(self.build_temp)
        job_count = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", len(os.sched_getaffinity(0)))
        self.spawn(["cmake", "-S", str(ROOT), "--preset", "sdk", "-B", str(directory)])
        self.spawn(["cmake", "--build", str(directory), "--parallel", str(job_count)])
        destination = Path(self.get_ext_fullpath(extension.name))
        destination.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(directory / "lib" / "liblistcast.so", destination)


VERSION_PATTERN = r"project\(listcast VERSION (\S+)"

setup(
    version=re.findall(VERSION_PATTERN, (ROOT / "CMakeLists.txt").read_text())[0],
    ext_modules=[Extension("listcast.liblistcast", sources=[])],
    cmdclass={"build_ext": BuildLibrary},
)
