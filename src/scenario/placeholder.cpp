// Remove this file when the module has a source file.
