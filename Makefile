JOBS ?= $(shell nproc)
BUILD_DIRECTORY := build/release

.PHONY: build configure test lint clean

build: configure
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS) --target listcast listcast-lab

configure:
	tools/install-packages build
	cmake --preset release --log-level=WARNING

test: configure
	tools/install-packages demo test
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS)
	ctest --test-dir $(BUILD_DIRECTORY) -j $(JOBS) --output-on-failure --no-tests=error

lint: configure
	tools/install-packages lint
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS)
	tools/lint

clean:
	rm -rf build
