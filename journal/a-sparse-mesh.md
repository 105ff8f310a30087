# A sparse mesh
