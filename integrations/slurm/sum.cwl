cwlVersion: v1.2
class: Workflow
requirements: { ScatterFeatureRequirement: {} }
inputs:
  firsts: { type: "int[]", default: [1, 2, 3, 4, 5, 6] }
outputs:
  total: { type: File, outputSource: gather/out }
steps:
  sum:
    scatter: first
    in: { first: firsts }
    out: [out]
    run:
      class: CommandLineTool
      baseCommand: [sh, -c, "seq $0 6 6000 | awk '{ s += $1 } END { print s }'"]
      inputs: { first: { type: int, inputBinding: {} } }
      outputs: { out: stdout }
  gather:
    in: { sums: sum/out }
    out: [out]
    run:
      class: CommandLineTool
      baseCommand: [awk, "{ s += $1 } END { print s }"]
      inputs: { sums: { type: "File[]", inputBinding: {} } }
      stdout: total
      outputs: { out: stdout }
