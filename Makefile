JOBS ?= $(shell nproc)
BUILD_DIRECTORY := build/release

.PHONY: bench-peer bench-webrtc build configure configure-profile-guided demo package sdk-arm64 test test-clone test-upgrade test-sdk-builds test-full-load test-scenarios sanitize sanitize-address sanitize-thread build-thread-sanitizer build-fuzzer fuzz lint model clean

build: configure-profile-guided
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS) --target listcast listcast-lab

configure:
	tools/install-packages sdk build
	cmake --preset release --log-level=WARNING

# The build directory keeps the setting (cmake/profile.cmake).
configure-profile-guided:
	tools/install-packages sdk build
	cmake --preset release --log-level=WARNING -DLISTCAST_PROFILE_GUIDED=ON

demo: configure
	tools/install-packages demo
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS) --target listcast
	/usr/bin/python3 -B -u tools/demo.py

package: configure-profile-guided
	tools/install-packages package
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS) --target listcast listcast_shared
	rm -rf build/packages
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B build/packages

sdk-arm64:
	tools/install-packages sdk cross
	tools/create-sysroot arm64
	cmake --preset sdk-arm64 --log-level=WARNING
	cmake --build build/sdk-arm64 -j $(JOBS)
	cmake --install build/sdk-arm64 --prefix build/sdk-arm64/install

# Holds a call between a pip installation of the last commit and an emulated arm64 client. Each is a
# build of its own.
test-sdk-builds: configure sdk-arm64
	tools/install-packages pip test
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS) --target listcast
	CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) /usr/bin/python3 -B -m pytest -q tests/e2e/check_sdk_builds.py

# Upgrades a running cluster from the previous release, which it builds from the Git history.
PREVIOUS_RELEASE := 7143bc63
test-upgrade: configure
	tools/install-packages test
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS) --target listcast listcast_shared
	mkdir -p build/previous && git archive $(PREVIOUS_RELEASE) | tar -x -C build/previous
	cd build/previous && tools/install-packages sdk build && cmake --preset release --log-level=WARNING && \
	  cmake --build build/release -j $(JOBS) --target listcast listcast_shared
	LISTCAST_PREVIOUS_SOURCE=build/previous /usr/bin/python3 -B -m pytest -q tests/e2e/check_upgrade.py

# Packages a fresh clone of the last commit, and tests those packages. It rebuilds everything.
test-clone:
	tools/install-packages test
	directory=$$(mktemp -d) && trap 'rm -rf "$$directory"' EXIT && \
	  git clone -q "file://$(CURDIR)" "$$directory" && $(MAKE) -C "$$directory" package && \
	  LISTCAST_PACKAGE_DIRECTORY="$$directory/build/packages" \
	  /usr/bin/python3 -B -m pytest -q tests/e2e/test_package.py

test: configure
	tools/install-packages demo package test
	tools/unpack-package prometheus
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS)
	ctest --test-dir $(BUILD_DIRECTORY) -j $(JOBS) --output-on-failure --no-tests=error

# The part of `make test` that runs scenario files: on simulated time, and a few on real processes.
test-scenarios: configure
	tools/install-packages test
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS) --target listcast-lab listcast-sim
	ctest --test-dir $(BUILD_DIRECTORY) -j $(JOBS) --output-on-failure --no-tests=error \
	  -R '^scenario\.|^e2e\.fault_scenarios'

# Five seeds of the scenario files at their own load, and 100,000 seeds of the simulator.
test-full-load: configure
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS) --target listcast-sim
	status=0; \
	tools/run-scenarios.py --simulate --jobs $(JOBS) scenarios/call-quality.json scenarios/reference.json scenarios/reference-lossy.json \
	  $(foreach name,attribution faults home-links independent relays stability,scenarios/$(name)/*.json) \
	  || status=1; \
	$(BUILD_DIRECTORY)/test-bin/listcast-sim --count 100000 && exit $$status

sanitize: sanitize-address sanitize-thread

# The unit tests and a simulator batch under ASan with UBSan.
sanitize-address:
	tools/install-packages sdk build
	cmake --preset asan --log-level=WARNING
	cmake --build build/asan -j $(JOBS) --target unit_tests listcast-sim
	ctest --test-dir build/asan -j $(JOBS) --output-on-failure --no-tests=error -R '^unit\.|^sim\.batch'

build-thread-sanitizer:
	tools/install-packages sdk build
	cmake --preset tsan --log-level=WARNING
	cmake --build build/tsan -j $(JOBS) --target thread_sanitizer_tests sdk_test

# The unit and SDK tests under TSan, apart from the long single-threaded ones. TSan cannot see the
# synchronization inside Debian's libraries.
# It also adds members to protobuf's map fields, so Debian's library crashes in the reflection that
# the single-threaded LiveKitTest and LiveKitSettingsTest use.
sanitize-thread: export TSAN_OPTIONS := ignore_noninstrumented_modules=1:suppressions=$(CURDIR)/tests/tsan.supp
sanitize-thread: build-thread-sanitizer
	GTEST_FILTER='-*Thousands*' ctest --test-dir build/tsan -j $(JOBS) --output-on-failure \
	  --no-tests=error -R '^unit\.|^sdk' -E '/LiveKit(Settings)?Test\.'

model:
	tools/install-packages model
	models/check

build-fuzzer:
	tools/install-packages sdk build lint
	cmake --preset fuzz --log-level=WARNING
	cmake --build build/fuzz -j $(JOBS) --target listcast-fuzz

FUZZ_SECONDS ?= 20
fuzz: build-fuzzer
	tools/run-fuzzers $(FUZZ_SECONDS)

lint: configure
	tools/install-packages lint
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS)
	tools/lint

bench-peer: configure-profile-guided
	tools/install-packages bench
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS) --target listcast listcast-bench
	$(BUILD_DIRECTORY)/bin/listcast-bench compare

# Needs root, for a network namespace.
bench-webrtc: configure
	tools/install-packages bench
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS) --target listcast listcast-bench
	$(BUILD_DIRECTORY)/bin/listcast-bench compare gateway gateway-and-relay janus-webrtc

clean:
	rm -rf build
