# Installs the copyright file of a Debian package. The remaining arguments are the Debian packages whose
# code is compiled into it, and whose licenses therefore require their notices.
function(listcast_install_copyright package component)
  set(text "${package} is part of Listcast. Copyright: the Listcast project.\n")
  foreach(embedded IN LISTS ARGN)
    file(READ /usr/share/doc/${embedded}/copyright notice)
    string(APPEND text "\n\n==== It contains code of the Debian package ${embedded} ====\n\n" "${notice}")
  endforeach()
  file(WRITE ${PROJECT_BINARY_DIR}/copyright/${package}/copyright "${text}")
  install(FILES ${PROJECT_BINARY_DIR}/copyright/${package}/copyright
    DESTINATION share/doc/${package} COMPONENT ${component})
endfunction()
