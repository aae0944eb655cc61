# Writes the initializers of web::File to web_files.inc. It runs in the directory that has the
# compiler's output in dist/.
function(append_file path content_type source_file)
  file(READ ${source_file} content)
  file(APPEND web_files.inc "{\"/${path}\", \"${content_type}; charset=utf-8\", R\"file(${content})file\"},\n")
endfunction()

file(WRITE web_files.inc "")
append_file(index.html text/html ${CMAKE_CURRENT_LIST_DIR}/page/index.html)
foreach(style_sheet page/style.css page/icons.css)
  append_file(${style_sheet} text/css ${CMAKE_CURRENT_LIST_DIR}/${style_sheet})
endforeach()
file(GLOB_RECURSE scripts RELATIVE ${CMAKE_CURRENT_BINARY_DIR}/dist dist/*.js)
foreach(script IN LISTS scripts)
  append_file(${script} text/javascript dist/${script})
endforeach()
