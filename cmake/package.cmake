# The other install rules, and the Debian packages that CPack makes: one per component.
include(cmake/copyright.cmake)

install(TARGETS listcast COMPONENT nodes)
install(TARGETS listcast_turn_filter DESTINATION lib/listcast COMPONENT nodes)
install(DIRECTORY deploy/systemd/ DESTINATION lib/systemd/system COMPONENT nodes)
install(FILES deploy/debian/60-listcast.conf DESTINATION lib/sysctl.d COMPONENT nodes)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/listcast COMPONENT nodes)
install(DIRECTORY docs deploy DESTINATION share/doc/listcast COMPONENT nodes
  PATTERN debian EXCLUDE PATTERN systemd EXCLUDE)

install(TARGETS listcast_muxer DESTINATION lib/listcast COMPONENT recorder)

install(DIRECTORY python/listcast DESTINATION lib/python3/dist-packages COMPONENT python
  PATTERN __pycache__ EXCLUDE)

# Boost's license needs no notice in object code.
set(sdk_embedded libabsl-dev libcpp-jwt-dev libfmt-dev libprotobuf-dev libspdlog-dev
  libtomlplusplus-dev nlohmann-json3-dev)
listcast_install_copyright(listcast nodes ${sdk_embedded} libcli11-dev libsqlitecpp-dev node-react-dom)
listcast_install_copyright(liblistcast0 library ${sdk_embedded})
listcast_install_copyright(liblistcast-dev development)
listcast_install_copyright(python3-listcast python)
listcast_install_copyright(listcast-recorder recorder libfmt-dev)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Listcast project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Relay overlay for live audio and video calls")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_NODES_PACKAGE_NAME listcast)
set(CPACK_DEBIAN_NODES_PACKAGE_SECTION net)
set(CPACK_DEBIAN_NODES_DESCRIPTION "Relay, directory, gateway and monitor nodes, and the command-line tool.")
set(CPACK_DEBIAN_NODES_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_NODES_PACKAGE_DEPENDS "adduser, ca-certificates, procps")
set(CPACK_DEBIAN_NODES_PACKAGE_CONTROL_EXTRA
  ${PROJECT_SOURCE_DIR}/deploy/debian/postinst ${PROJECT_SOURCE_DIR}/deploy/debian/prerm
  ${PROJECT_SOURCE_DIR}/deploy/debian/postrm)

set(CPACK_DEBIAN_RECORDER_PACKAGE_NAME listcast-recorder)
set(CPACK_DEBIAN_RECORDER_PACKAGE_SECTION video)
set(CPACK_DEBIAN_RECORDER_DESCRIPTION "The module with which listcast record writes files.")
set(CPACK_DEBIAN_RECORDER_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_RECORDER_PACKAGE_DEPENDS "listcast (= ${PROJECT_VERSION})")

set(CPACK_DEBIAN_LIBRARY_PACKAGE_NAME liblistcast0)
set(CPACK_DEBIAN_LIBRARY_PACKAGE_SECTION libs)
set(CPACK_DEBIAN_LIBRARY_DESCRIPTION "The client SDK's shared library.")
set(CPACK_DEBIAN_LIBRARY_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)

set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME liblistcast-dev)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION "C and C++ headers, CMake package and pkg-config file.")
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS "liblistcast0 (= ${PROJECT_VERSION})")

set(CPACK_DEBIAN_PYTHON_PACKAGE_NAME python3-listcast)
set(CPACK_DEBIAN_PYTHON_PACKAGE_SECTION python)
set(CPACK_DEBIAN_PYTHON_PACKAGE_ARCHITECTURE all)
set(CPACK_DEBIAN_PYTHON_DESCRIPTION "The client SDK's Python package.")
set(CPACK_DEBIAN_PYTHON_PACKAGE_DEPENDS "liblistcast0 (>= ${PROJECT_VERSION}), python3 (>= 3.9)")

include(CPack)
