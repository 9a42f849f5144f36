# Installs docs/ and the changelog with links that are valid in the installation. Runs at install
# time, with source_directory, doc_directory, data_directory and include_directory set.

get_filename_component(prefix "${CMAKE_INSTALL_PREFIX}/" ABSOLUTE)
foreach(name doc data include)
  cmake_path(ABSOLUTE_PATH ${name}_directory BASE_DIRECTORY "${prefix}")
endforeach()
file(RELATIVE_PATH data_link "${doc_directory}" "${data_directory}")
file(RELATIVE_PATH include_link "${doc_directory}" "${include_directory}")

file(INSTALL "${source_directory}/docs/" "${source_directory}/CHANGELOG.md"
  DESTINATION "${doc_directory}")
file(GLOB pages "$ENV{DESTDIR}${doc_directory}/*.md")
foreach(page IN LISTS pages)
  cmake_path(GET page FILENAME name)
  if(name STREQUAL "CHANGELOG.md")
    file(READ "${source_directory}/${name}" text)
    string(REGEX REPLACE "\\]\\(([^):#]+[)#])" "](../\\1" text "${text}")
  elseif(EXISTS "${source_directory}/docs/${name}")
    file(READ "${source_directory}/docs/${name}" text)
  else()
    continue()
  endif()
  # "<" marks the links that are done, because those also start with "../".
  string(REGEX REPLACE "\\]\\(\\.\\./(bindings|deploy|examples|scenarios)" "](<${data_link}/\\1" text "${text}")
  string(REPLACE "](../include/" "](<${include_link}/" text "${text}")
  string(REPLACE "](../docs/" "](" text "${text}")
  string(REPLACE "](../CHANGELOG.md" "](CHANGELOG.md" text "${text}")
  string(REGEX REPLACE "\\[([^]]*)\\]\\(\\.\\./([^)#]*)[^)]*\\)" "\\1 (`\\2` in the source tree)"
    text "${text}")
  string(REPLACE "](<" "](" text "${text}")
  file(WRITE "${page}" "${text}")
endforeach()
