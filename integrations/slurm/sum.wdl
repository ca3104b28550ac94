version 1.0

workflow sums {
  scatter (part in range(6)) {
    call sum { input: first = part + 1 }
  }
  call gather { input: sums = sum.out }
  output { Int total = gather.total }
}

task sum {
  input { Int first }
  command <<< seq ~{first} 6 6000 | awk '{ s += $1 } END { print s }' >>>
  runtime { cpu: 2 }
  output { File out = stdout() }
}

task gather {
  input { Array[File] sums }
  command <<< cat ~{sep=" " sums} | awk '{ s += $1 } END { print s }' >>>
  output { Int total = read_int(stdout()) }
}
