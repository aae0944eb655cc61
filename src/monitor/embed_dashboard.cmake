# Writes one {name, content} initializer per file of dist/ to dashboard_assets.inc.
file(WRITE dashboard_assets.inc "")
file(GLOB names RELATIVE ${CMAKE_CURRENT_BINARY_DIR}/dist dist/*)
foreach(name IN LISTS names)
  file(READ dist/${name} content)
  file(APPEND dashboard_assets.inc "{\"${name}\", R\"asset(${content})asset\"},\n")
endforeach()
