"""Puts the `spectramesh` binary into the wheel, if SPECTRAMESH_WHEEL_BINARY names one.

Without it the wheel is pure Python: the client alone, which runs on any system.
"""

import os
import sysconfig

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class IncludeBinary(BuildHookInterface):
    def initialize(self, version, build_data):
        binary = os.environ.get("SPECTRAMESH_WHEEL_BINARY")
        if not binary:
            return
        platform = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data["shared_scripts"] = {os.path.abspath(binary): "spectramesh"}
        build_data["pure_python"] = False
        build_data["tag"] = f"py3-none-{platform}"
